# The doctor's true cause, and one verdict

## The problem

Four reports of 0.3.0 sent an engineer on call the wrong way. Each was reproduced by use.

| what was true | what the tool said |
|---|---|
| The daemon and the agent had one core between them | "slewing for another 152 s. Fix: Wait" |
| The agent was starved | restart it |
| A guest waited 11 s for `new-epoch` | "marker (planned)" |
| All was well | six lines on UTC, a Fix on a link that was ok, and no conclusion |

They have one root: the tool named the first thing that it could see, which was a symptom. A slew of 152 s is what an estimate
from exchanges of several milliseconds looks like. A marker is how every move begins, whatever happens next.

## A want of CPU

The region already held both facts. A booking that is long past means that the agent does not run. An old `unserved_since` means that it runs and nobody answers.
They became a link, `scheduling`, ahead of the agent's and the application's, and the slew moved to the end of the application's reasons.

| measure of a starved agent | verdict |
|---|---|
| The share of time in which its rounds are late, kept by the agent | Rejected on paper. A busy vCPU comes 17 ms late at the median, on a period of 8 ms, and is SYNCED. The share would be two thirds on a healthy full host |
| Its longest gap in the last minute | Rejected on paper. After one pause it would blame the CPU for a minute, whatever else was wrong |
| How far past its booking it is, against the 0.4 s that every guest rides out | Built. It needs no new word and no new constant, and works for an agent of 0.3.0 |

A single look could miss an agent that runs in bursts. So the wait for its next report is added to the lateness, and an open dropout
whose cause is `agent_held_up` counts too. `cotime qualify` keeps the longest of each over its whole watch, and asks the doctor about those.

An agent that never runs looks dead, and the region cannot tell the two apart. The kernel can, for a process under the same kernel: its threads
stay runnable while its CPU time stands still. Its lock file gives the pid. We first looked for that lock on the clock page, where it is not,
and called a stopped agent "not running"; the test of SIGSTOP caught that. For a VM seen from the host, the doctor lists the causes and sends the engineer inside.

The alerts ask that a quarter of the scrapes be over 0.4 s. The maximum would fire on one pause, and `for:` alone would be reset by each scrape that finds a starved agent just awake.

## A marker that is outlasted

| cure | verdict |
|---|---|
| Change the cause as soon as the guest needs a new epoch | Rejected on paper. A VM that has consent in advance needs one for up to 0.9 s on every planned move, and would page |
| End the marked dropout and begin another | Rejected on paper. The guest left SYNCED once, and the count of dropouts is defined by that |
| After 3 s of running, give the open dropout the cause that it would get now | Built. Those 3 s are the promise. It also covers a daemon that is down, a broken reference and a counter that nobody vouches for |

The count for `marker` is not taken back, since Prometheus would read that as a reset. So the causes can add up to more than the dropouts.
A marked guest whose agent was dead for the whole wait is still logged as planned: no agent ran to see that the guest was not paused.

## Shortfalls

A search for results that were ignored, and for failures that were logged once and forgotten, gave thirteen kinds. Some are met on a timing thread, which may not log.
So the place of failure makes one atomic store of its errno. The main thread logs each change, and one spare word carries a bit for each kind
to the doctor and the metrics. One table holds the words and the fix.

Text in the region would have carried the errno too, but a guest's text would then reach the host's terminal. A file of the daemon's would have worked on a host with
no guests, but would outlive its daemon after a return to 0.3.0. So the doctor names the loss and the fix, and the log has the errno.

## UTC

A plant that has declared no steering limit and feeds no chrony has asked for nothing of UTC. It gets one line that says how the host's clock stands, and no fix.
