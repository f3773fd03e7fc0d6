# Tests that get one try

## The problem

`.ci/run` must pass the first time, on a virtual machine, and much of it is live: real daemons, fresh seeds and the
real counter. A test that fails by chance teaches people to rerun it, and then real faults pass too. So we repeated the
live tests on 2, 4 and 6 cores, some as a user who is not root, and traced each failure. There were five.

| failure | cause | change |
|---|---|---|
| the neighbours' wait in ferrowind.toml was 511 ns, not 4,000 | a bug in the daemon | fixed |
| dropouts in ferrowind.toml, and in hidden-asymmetry.toml a minute later | most likely the hypervisor | the test was replaced |
| the audit found no stamp to doctor | its recorder's first wait, of up to 12 s, could outlast the reader | a wait is no longer than the reader's age |
| chrony got no sample for 20 s after the daemon's restart | not found | none |

## The neighbours that stopped

Our first guess was the commit that had just put the lane first, but thirteen short runs of that build all gave about
4,090 ns. The report's plot showed the wait going off and staying off until the next event began: a stuck state, not a
slow one. The daemon published its backlog only after serving other traffic. When a stall left only requests behind the
last traffic, the figure stayed high, and the senders waited for it to fall. Earlier ferrowind runs may therefore have
been saturated for less time than they say.

## Dropouts that the machine causes

In the failing ferrowind run the polling daemon got 63% of its core, where four other runs gave 86 to 87%, and the
kernel had counted up to 45 s of stolen time on single cores. In the other run it got 90%, not 100%. The dropouts began
0.14 s after a resume and 0.17 s into the run. A guest that young keeps room for 50 ms without its daemon; the 400 ms
are promised only after a second of exchanges. We did not record the stolen spans, so the link is inferred.

| option | verdict |
|---|---|
| retry, or fix the seed | hides real faults, and a seed does not fix the hypervisor's timing |
| skip when time was stolen | the test would check nothing just when the daemon is tried hardest |
| live, allow no dropout after a guest's first second; in virtual time, allow none at all | tried; an independent check found it weaker, since one real defect had shown only live and only in that second |
| as that, but excuse a dropout in the first second only if the kernel counted 30 ms stolen from one of the run's cores at that moment | chosen |

The virtual test grew from 3 scenarios to 18, and a host of 256 guests.

## The guest that stayed silent

This happened once, with the daemon unpinned on 2 cores, in the same minute as the stolen time. A polling daemon and an
agent that are confined to one core were not SYNCED after 4 s, since the agent spins for a reply that it is blocking. We
suspect that the scheduler kept the two together, but did not show it.

## Cost

On 14 busy cores, clang-tidy took 62 CPU-minutes and the ASan build and run 27. No check dominates clang-tidy: the
dearest is 6% of the time, and nearly all of it goes on other people's headers. So we kept every check, and run it beside
the sanitizers, whose last long compilations and tests leave most cores idle.

The first whole run, in a fresh clone on 32 cores, passed in 16 min 33 s: 556 s for the tests, then 422 s for the
sanitizers with 325 s of lint beside them. Other builds took 40 CPU-minutes during those two. It used 191 CPU-minutes,
so on 2 cores it would take about an hour and a half; we have not run that.
