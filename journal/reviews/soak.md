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
| `cases/learned-ramp` | 26 of 1,150 replayed guests, even with the first of two cures | product | See [asymmetry](../asymmetry.md#judging-by-an-earlier-line) |
| `hard/slow-path`, entered too soon | 8 of 87 runs, nearly all with stolen time | checker | See below |
| `ferrowind`, still proved | 2 of about 140 runs | product, probably | See below |
| a full host with quotas: one guest never starts | 4 of 60 boots; 0 of 120 since | simulator | A loop that was only just starting missed the one SIGSTOP. It kept its group over quota, so the agent lay stopped |
| 256 guests on 4 cores: SYNCED after 3.07 s | 1 of 4 runs | product | The boot took 2.7 s at the median, and now takes 1.8 |
| `clock`, readers follow an emptied page | 12 of 111 runs | product | A new fault: an entry that a cut had wiped was not copied |

**The slow path.** There SYNCED rests on the rounds that run near the daemon, with a margin of about 100 ms. The checker asked whether the median round trip of the last 250 ms had risen by 100 ns.
In 109 dropouts that came within 2 s of an entry, that missed 6. The lower quartile of the last 100 ms had risen by at least 259 ns in every one. Chance moves it by tens of nanoseconds, so the machine really had slowed.
Asking the guest for more room was the other choice, but [that](../policy.md) keeps a steady path out of SYNCED.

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

Each was run once on 0.4.0 and once with [a mark in each handle](../bugs/handle-reads-below-itself.md). All held on both, so a seed fixes the schedule but not the race. These causes are read from the schedules.

| seed | likely cause |
|---|---|
| 394405850 | The daemon was dead from 15.7 s, the regions were remounted at 19.0 s, and counters jumped back by 115 ms at 21.1 s. That marker has a date only if the agent copied the reference into its new region, which 0.4.0 does. Without one, each handle now stands at its mark |
| 818062148 | Guests 0 and 1 lost their region inside a pause, with the daemon dead, and their page inside the next. The second marker met a clock with no bound, which stands ahead by its tie's allowance. A like history did show [a wrong tie](../bugs/cut-region-spoils-the-tie.md), but after a cut. It has [since been reproduced](../bugs/lead-after-two-pauses-and-lost-files.md) |
| 3513871168 | Guest 3 lost its region inside a pause, and again at 24.4 s, and guest 4 at 20.2 s, just before the daemon's return. [A test has since confirmed](../bugs/dropped-withdrawal-is-forgotten.md) the guess above |

## Recorded histories before 0.8.0

This soak records every answer of 24 guests under random faults for 60 s, and checks them afterwards. It ran on four cores of a machine whose load was 40 to 140.
The programs were those of fc71b596 with the one fix below. Seed 550101 and the first of two runs of 918276 lacked that fix. Seed 602418 ran later, on 0e1353c8.

| seed | faults | alarms |
|---|---|---|
| 602418 | ordinary | none |
| 731904 | ordinary | none |
| 550101 | ordinary | 1 `trust_ended_early` |
| 885320 | ordinary | 2 `cause region_deleted` |
| 264817 | ordinary, on `tai` | 2 `trust_ended_early`, and `audit_knows old_page` in 2 guests |
| 417653 | lost files | 29 `below_synced`, 19 `stamp_lost`, 1 `cause guest_rebooted` |
| 918276 | unmarked jumps | `widest_bound` in 2 guests (none after the fix), 1 `short_outage`, 1 `found_wrong`, 1 `cause contradiction`, 1 `cause region_deleted` |

In all but the last, no reading was outside its bound, no handle went back, and no audit called a bad time good. Readings that are wrong after an unmarked jump are expected, and we did not trace those of the last seed one by one.

### The traces

| alarm | what the records show | verdict |
|---|---|---|
| `widest_bound`, 918276, guests 5 and 12 | Each had readings with no bound just as the agent found a leap: at 37.790 s and 8.310 s. The next ones had the leap's size as their bound, and so had the metric. A model that is found wrong loses its bound at once, but the next takes over a moment later | **The product's.** [Fixed](../bugs/widest-bound-forgets-a-lost-folder.md) |
| `short_outage`, 918276, guest 19 | Three jumps of about 6 µs passed for changes of rate, and each made the envelope four times as wide. Its status showed a step of 4 ppm after the second. The scraped margin fell from 1.9 s to 0.62, 0.18 and 0.05. A pause of 64 ms then outlasted it | The checker's. The 400 ms need the default envelope |
| `found_wrong`, 918276, guest 14 | The counter leapt by 8.9 ms at 47.64 s, while the agent was down from 47.34 to 52.68 s. Readings were 8.87 ms off until 52.69 s, and the audit has just that stretch. The question's window cut it to start at 52.28 s, and the checker looked for a jump only within 1 s of that | The checker's |
| `cause contradiction`, 918276, guest 2 | The counter leapt at 14.88 s with the agent down, and the next agent found that at 17.41 s. The checker looks only 1.5 s back | The checker's |
| `cause region_deleted`, 885320, guests 2 and 5 | Their regions were deleted in reboots at 12.1 and 47.5 s. A host's `cotime status` was running from 11.8 to 17.7 s and from 47.0 to 63.6 s. A region that [anybody keeps for a second](../bugs/deleted-region-passes-for-a-shutdown.md) counts as a running guest's. A `status` that we stopped for 2.6 s gave the same cause, also on 0.7.0 | A limit of the product. A shutdown is logged as unplanned |
| The same, 918276, guest 15 | The region was deleted at 54.3 s. The times of `status` were not kept in that run, but the loop that runs it gave no scrape from 52.2 to 56.8 s | The same, by inference |
| `audit_knows old_page`, 264817, guests 0 and 2 | Both were launched again on an empty folder while the daemon was down, which counts as a lost page. The search for holders rests about 5 ms for each of some 600 processes. `status` still had `old_page_in_use` at 73 and 78 s, and both folders were rid of `clock.old-*` by the end | As the manual says. The doubt lasted over 18 s on this machine |
| `trust_ended_early`, 550101, guest 13, and 264817, guest 5 | Both cycles had a limit of 300 ns. The bound was 548 and 421 ns, 12 and 14 ms after a new agent began, on a proof that was 0.2 to 0.3 s old. The exchanges themselves were not kept, so we rebuilt the case: see below | Allowed after a new exchange |
| The same, 264817, guest 21 | The cycle was on UTC and the daemon was dead. It was refused at 50.4164 s, and readers met a marker by 50.4167 s. With no daemon, `cotime mark` withdraws a settable host's time just before it raises the marker, and that ends the line to UTC. We saw that gap in 1 of 10 trials, of 30 µs, and in 2 of 10 on 0.7.0 | The marker's own first step. The checker waits for `disruptions` to rise |
| `below_synced`, 417653, in 10 guests | All 29 readings were unbounded, in a private epoch after a loss, and not below the thread's run before. 24 were under 7 ms low. The other five were 39 ms to 1.9 s low, in guests 22 and 23, each by no more than its agent had been dead | [A listed limit](../../docs/internals/clock-page.md#limits) |
| `stamp_lost`, 417653, in 5 guests | In guests 12, 14 and 17, the stamps were from the last 6, 94 and 9 ms before a pause in which the region was lost. The others, in guests 14, 19 and 20, were from the last 12 ms of an agent or from its absence, in which the page was lost. Guest 19's new agent took 0.5 s to start, as its log shows | [The known limit](../bugs/stamps-lose-their-bound-before-a-handover.md): no exchange had confirmed them |
| `cause guest_rebooted`, 417653, guest 0 | The agent died at 34.8 s, and page and region were lost at 39.8 s, so the next agent counted afresh. The line has no length, so the checker did not look as far as the loss | The checker's. It accepts that cause after a loss |

**Trust after a restart.** We marked guests, restarted their agents 60 ms after SYNCED, and watched a cycle with a limit of 300 ns.

| the new agent's exchanges | trust ended early in | on 0.7.0 |
|---|---|---|
| none, with the daemon stopped | 0 of 176 | 0 of 48 |
| quick | 0 of 144 | not run |
| slow, on the daemon's core | 6 of 48, with bounds of up to 641 ns | 3 of 48, up to 644 ns |

**Slow commands.** In seeds 264817 and 885320, `cotime mark` and `status` took up to 25 s. Both look through all processes while anybody has a deleted region, and `status` is then such a holder itself.
One held region took a lone `mark` from 0.03 s to 0.3 s, on this version and on 0.7.0. We take the rest for dozens of them at once on busy cores. The checker counts a running `mark` as a fault, so its check of the 3 s was loose in those two seeds.

### Causes and audits on the real programs

We scripted 24 pairs of faults, and 16 changes between this agent and 0.7.0's, 14 of them during an outage or a dropout. No audit was good where a reader was not SYNCED, and 39 had the cause that we expected.
In the other, the agent was stopped for 5 s right after a marker, and the dropout stayed planned. That is what happens, on 0.7.0 too, if the agent has yet to see the marker, since it then looks like a marked pause. If it has seen it, the cause is `agent_held_up`, where 0.7.0 said `daemon_silent` for a daemon that had come back.

Plain use did not become unknown. We audited 240 windows around restarts of the daemon, the agents or both, and outages of 0.4 and 1 s, on the host and in the guest. None had an unknown verdict, here or on 0.7.0, and outages of 5 and 12 s on a shared oscillator were good in 16 of 16. Nine were bad as `agent_down`, against 14, all on an own oscillator where 16 agents were restarted in turn.
In those long outages, 4 of 16 guests on an own oscillator had an `unconfirmed` stretch before their dropout, against 2 of 16. These counters do not wander against the reference, so real oscillators will have more.
