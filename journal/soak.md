# Soaking the live tests

## The problem

The live tests draw fresh seeds, and CI runs each once. Two of them failed on the first candidate for 0.4.0, and the output of one was lost. One green run says little about a fault that comes one time in ten.
So we ran the real tests in loops, on fifteen cloud machines of 8 cores, and traced each kind of failure.

Two things were harsher than CI. Random schedules ran 12 or 16 at a time on one machine. And a check that CI skips when time is stolen was judged anyway, and counted apart.

## Random faults

At first 8 schedules of 160 failed, which is one run of the test in three. The counts are of failed schedules, in about 2,000 before most of the fixes.

| what was seen | count | at fault | cause |
|---|---|---|---|
| back from one epoch to the next, after a boot with no daemon | 5 in the first 160 | checker | It ranked epochs as they were first read. A page that ends before it is set is read second |
| the same, after an agent's restart inside a pause | about 7 | checker | It counted the agent as alive from a restart that the pause put off |
| the same, for the confined reader | 2 | checker | It took that reader's private epoch for a later one |
| the same, next to a reboot | about 3 | checker | The excuse for a loss with no agent ended before the readers were killed |
| ahead of the host by 0.2 µs to 22 ms | 8 | checker | It took a lost file for a marker, and so allowed no drift |
| ahead by 10 µs more than was allowed | 1 | checker | A young proof's bound grows by 2% of the time, not 1% |
| back by the machine's uptime | 4 | both | A confined handle on a page that was never set stayed UNSYNCED. The next agent now gives it a time. If that page is lost too, the handle is in no epoch |
| an agent or the daemon exits as it starts | about 8 | product | A file was scribbled on, copied or lost under it |
| a marked jump is missed | about 4 | product | The region had been cut short while no agent ran |
| 57 ms ahead | 1 | product | A lift during a catch-up moved the target too |
| a stored frequency that the counter never had | 2 | product | Probably a tilted young line, and two rounds around an outage of which one was stalled. Neither was reproduced |

We matched most of these to their causes by their schedules and logs, and by their absence afterwards. Only the first was reproduced in a scenario of its own.

These are still open. Each came once in the whole soak:

| seed | what was seen |
|---|---|
| 394405850 | Back by 42 ms. The folder of regions was remounted while the daemon was dead, so a marker had no date, and the counter jumped back. `docs/internals/clock-page.md` lists this limit |
| 3513871168 | SYNCED ended before its promise with no disruption, as the agent moved to a new region. We suspect that the one model which said so was never published. A withdrawal is now repeated until it is, but we could not reproduce the failure |
| 2467009302 | Back by 1.3 s from one epoch to the next. The region was cut short 15 ms after a marked pause. That is a listed limit too |
| 818062148 | 14 ms too far ahead after a second marker, with the daemon dead and both files lost. Not traced |
| 3388441081, 3066573482 | Over 3 s outside SYNCED, while 5 and 12 s were stolen from the machine. Not traced |

## The other tests

| test | rate | at fault | cause |
|---|---|---|---|
| `cases/learned-ramp` | 26 of 1,150 replayed guests, even with the first of two cures | product | See [asymmetry](asymmetry.md#judging-by-an-earlier-line) |
| `hard/slow-path`, entered too soon | 8 of 87 runs, nearly all with stolen time | checker | See below |
| `ferrowind`, still proved | 2 of about 140 runs | product, probably | See below |
| a full host with quotas: one guest never starts | 4 of 60 boots; 0 of 120 since | simulator | A loop that was only just starting missed the one SIGSTOP. It kept its group over quota, so the agent lay stopped |
| 256 guests on 4 cores: SYNCED after 3.07 s | 1 of 4 runs | product | The boot took 2.7 s at the median, and now takes 1.8 |
| `clock`, readers follow an emptied page | 12 of 111 runs | product | A new fault: an entry that a cut had wiped was not copied |

**The slow path.** There SYNCED rests on the rounds that run near the daemon, with a margin of about 100 ms. The checker asked whether the median round trip of the last 250 ms had risen by 100 ns.
In 109 dropouts that came within 2 s of an entry, that missed 6. The lower quartile of the last 100 ms had risen by at least 259 ns in every one. Chance moves it by tens of nanoseconds, so the machine really had slowed.
Asking the guest for more room was the other choice, but [that](policy.md) keeps a steady path out of SYNCED.

**Still proved.** A guest left SYNCED in an outage while the checker could prove 900 ns. As a rule the checker then has 971 to 982. The agent threw a stalled exchange away whole, while the checker used its quick message.
With ten times the stalls, the checker's least figure in 576 dropouts was 955 ns, and 966 once the agent kept that message. We never caught the failure itself with a trace, so this is only its likely cure.

## Where it ended

These are the runs of the last half hour, while the last fixes were still landing.

| test | runs | failures |
|---|---|---|
| random schedules | 3,424 | 5. Two of their causes are fixed, and one is perhaps |
| `live_long_scenarios` | 20 | 0 |
| `live_full_hosts_long`, `live_full_host` | 9, 114 | 0 |
| `live_stalled_vcpus` | 15 | 7 missed the tenth while time was stolen, which CI skips |
| `clock`, after its fix | 111 | 1, in `RunningWait.SleepsAgainSoonAfterWakeUpsWereLate`. Not traced |

Twenty clean runs cannot show a rate under 14%. The case for the long tests rests on the causes that were found.

## After the last fixes

Fifteen more minutes on seven machines gave no failure in 448 random schedules, and four in the other live tests.

| test | rate | cause |
|---|---|---|
| the neighbours cost 3.3 µs, not 3.5 to 5 | 1 of 6 | 9 s were stolen from that run, so the load did not land. It now counts as not judged |
| a herd beside real-time loops | 1 of 4 | We think that it was the checker's. The guests slowed from 16 to 8 Hz at the restart, and the measure is relative to the rate. It now also asks that the bunches have doubled |
| `hard/slow-path`, entered too soon | 1 of 6 | **Open.** Nine guests left SYNCED within 0.7 s, so the machine had slowed, but this guest's own round trip did not show that by the checker's 100 ns |
| a clock ran 104 µs short of half speed in a boot on 2 full cores | 1 of 54 | **Open.** It fits a publication that landed late during a catch-up, after which readers wait for the new model. Not confirmed |

## Wrong guesses

- We blamed the guest that never started on stolen time that was charged to its quota, and capped the overdraft. It came again on a quiet machine. The cap stayed, since a kernel allows no more.
- We took the `clock` failure for a test that forgot private epochs, and had a looser one ready. It was a fault of the product. The test is unchanged.

## What was not soaked

The machines had no QEMU, clang, Spin, chrony or Prometheus, so the tests that need those were not repeated.

## The open seeds, run again after 0.4.0

Each was run once on 0.4.0 and once with [a mark in each handle](bugs/handle-reads-below-itself.md). All held on both, so a seed fixes the schedule but not the race. These causes are read from the schedules.

| seed | likely cause |
|---|---|
| 394405850 | The daemon was dead from 15.7 s, the regions were remounted at 19.0 s, and counters jumped back by 115 ms at 21.1 s. That marker has a date only if the agent copied the reference into its new region, which 0.4.0 does. Without one, each handle now stands at its mark |
| 818062148 | Guests 0 and 1 lost their region inside a pause, with the daemon dead, and their page inside the next. The second marker met a clock with no bound, which stands ahead by its tie's allowance. A like history did show [a wrong tie](bugs/cut-region-spoils-the-tie.md), but after a cut. It has [since been reproduced](bugs/lead-after-two-pauses-and-lost-files.md) |
| 3513871168 | Guest 3 lost its region inside a pause, and again at 24.4 s, and guest 4 at 20.2 s, just before the daemon's return. [A test has since confirmed](bugs/dropped-withdrawal-is-forgotten.md) the guess above |
