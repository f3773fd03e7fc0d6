# Tests that get one try

## The problem

`.ci/run` must pass the first time, on a virtual machine, and much of it is live: real daemons, fresh seeds and the
real counter. A test that fails by chance teaches people to rerun it, and then real faults pass too. A suite that takes
an hour teaches them not to run it: after 125 commits without a whole run, four tests failed and three linters had findings.

## Luck

We repeat the live tests on 2, 4 and 6 cores, some as a user who is not root, and trace each failure.

| failure | cause | change |
|---|---|---|
| the neighbours' wait in ferrowind.toml was 511 ns, not 4,000 | the daemon published its backlog only after serving other traffic, so after a stall the senders waited for ever | the daemon was fixed |
| the audit found no stamp to doctor | its recorder's first wait could outlast the reader | a wait is no longer than the reader's age |
| the metrics showed no bound over 1 µs after a dropout | on a shared oscillator HOLDOVER begins at `max_unchecked_s`, here at 877 ns | the test waits for the bound |
| a dashboard panel was empty | it needs a discard, and those came by chance | the test causes some |
| a planted promise of too much SYNCED was missed | on a quick path SYNCED outlasted the run | the run outlasts any holdover |
| the margin did not grow across an agent's restart | it had already reached its limit of 30 s | the test reads the span of the evidence, which only grows |
| `new-epoch` had nothing to do | UTC is refused a round before the agent waits for consent | the test waits for that state |
| a guest was still SYNCED 3.3 s into hidden delay | honestly: the next run's guests left after 2.9 to 3.6 s. The limit had been read off a few runs | it is now the 4.3 s that the envelope allows, and SYNCED may not return |
| chrony got no sample for 20 s, once | not found; we suspect that a polling daemon and its agent shared a core | none, and it has not come back |

Four of these came from the product getting better: a test had used "long enough" in place of the state that it needed,
and a longer holdover or a quicker path made that false. Hence the rule to wait for states.

## Dropouts that the machine causes

In one failing ferrowind run the daemon got 63% of its core, where four others gave 86 to 87%, and the kernel had counted
stolen time. A frozen core is an outage that the scenario does not know of.

| option | verdict |
|---|---|
| retry, or fix the seed | hides real faults, and a seed does not fix the hypervisor's timing |
| live, allow any dropout in a guest's first second | tried; an independent check found it weaker, since one real defect had shown only there |
| excuse a dropout if 30 ms was stolen at that moment | tried; it needed a recorder of stolen time, and turned a run that showed nothing into a pass |
| say "could not judge" if over 0.2 s was stolen, for claims about time only, and allow no dropout in virtual time | chosen |

## Side by side

Live tests ran one at a time, since anything else on their cores is a stall. The long scenarios alone take 9.5 minutes that way on 2 or 4 cores.

| option | verdict |
|---|---|
| CTest's `PROCESSORS` alone | it counts cores but confines nothing, so a compiler can land on a daemon's core |
| `PROCESSOR_AFFINITY` | exactly what we want, and tried first. Debian's CTest accepts it and does nothing |
| resource groups | not built: a test that asks for more cores than the machine has is not run, and a wrapper must still call `taskset` |
| `PROCESSORS`, and a wrapper that takes a lock for each core | chosen; 30 lines of shell |

Neighbours on other cores still share caches and memory. We accept that, since a real host's guests do too, and the
repeated runs above were made beside 14 cores of compilers.

## Cost

| part | CPU-minutes, on a machine that is half busy | and on one that is full |
|---|---|---|
| clang-tidy | 52 | over 70 |
| both sanitizers, with their builds | 38 | about 60 |

No check dominates clang-tidy: the dearest is 6% of the time, and nearly all of it goes on other people's headers. So we
kept every check.

We first gave the linters and the sanitizers a third of the cores, going by the left column. That was wrong. In a fresh
clone on 30 cores the build and the tests took 639 s on their 20, and the others 20 minutes on their 10, which
some other work shared. Now only the linters run beside the tests, and the sanitizers follow on every core.

On 2 cores `.ci/run` would take some three hours. We ran its live and packaging tests there, but never the whole.

## 0.4.0: one stage at a time

With the linters beside the tests, and other work on the machine, five checks were skipped for stolen time, where three are allowed. The stages now run in turn. [Later](build-time.md#ci) the linters moved beside the sanitizers' builds.
Tests that could not be judged get one more turn, alone. One that failed gets none. This costs the aim of 15 minutes: the emulated upgrade alone takes 11.

## After 0.5.0: CI fails for bugs, and only for bugs

CI refused four submissions of five, each on one to three of about 175 tests. Most of those were bugs of the product, in [crowds](crowds.md) and [beside real-time loops](real-time-responders.md). The last was [the judge's](bugs/judge-takes-a-catch-up-for-a-step.md).
But the run also made its own luck, and had grown ways to forgive itself.

| what was wrong | what we did |
|---|---|
| 18 cores of package builds ran beside the tightest live test. A core's speed varies twofold with work on the others, so cores of its own do not shield a test | Three stages: what only computes, the rest, and the live tests |
| `cotime qualify` visits every CPU | The tests that run it are not in the live stage |
| RapidCheck and the fuzzers drew a fresh seed | They have a fixed one. Fault tests keep fresh seeds, since a live run is not repeatable anyway. A fuzzer still runs for a time, so a quicker machine gets further |
| Four speed figures were asserted: the slice's share, idle wake-ups, the simulator's CPU for ten times the events, and a crowd's boot | They are the benchmark's rows `slice`, `cpu`, `events` and `full-host`. The tests still check every reading, and the 3 s after a pause or a restart |
| `ConditionTest` raced a thread against a deadline | Its agent writes in each pause of the look. It counts pauses, which a slow machine can only make fewer |
| Tests that could not be judged got a second turn, with fresh seeds | One turn. More than three unjudged checks fail the run |
| A skip for stolen time also dropped the check of the epoch | The epoch is checked first |
| Twelve expected failures could also pass | None can. Their bugs are fixed, or their tests now show them every time. One mark came off after 335 clean runs, with its failure untraced |

**How to make stages.** Three calls of `ctest` with labels were the obvious way. They lost, since a user's `-R` leaves some of them empty, and the second would build the packages again for its fixtures.
A test that stands between the stages would assert nothing, and `-R` would drop it. So each test `DEPENDS` on all those of the earlier stages, which orders them and selects nothing. A test's properties can be set only in its own folder,
so the lists are generator expressions, which CMake fills in at the end.

**Cost.** We expected the stages to add five minutes. They added under one: the tests took 964 s, where the last run without them took 923 s with its build and five fewer tests.
The sanitizers had waited five minutes for one program. With each program's cases dealt out to four processes they take 147 s, where they took 455. The whole run took 24 minutes, with a warm ccache for the main build.

**ccache** at first missed a quarter of the files in a second clone, which then took 3.5 minutes of CPU. We took the unity files' absolute includes for the cause, but the misses went with the paths in `__FILE__`, which `-fmacro-prefix-map` removes.

**What is left.** The simulator's daemon may now take a real-time priority, as the packaged one does, which makes a fault test easier. [A second reader](reviews/second-reading.md) objected, so the full hosts that held without it still run without it.
Some set-ups still sleep, mostly to give a wrong line the time to appear in a log. A slow machine makes those weaker, and seldom red.

**The runs that were fixed beforehand,** at 630f847, on a machine that other work loaded too. None failed, and none was repeated.

| | runs | dropouts of the worst guest | slowest recovery; boot, s | worst error, ns |
|---|---|---|---|---|
| 256 guests on 4 busy cores, each oscillator | 10 and 10 | 0 | 1.80; 2.39 | 478 |
| 24 beside real-time loops at half duty, each oscillator | 10 and 10 | 0 | 0.51; 1.30 | 303 |
| ferrowind.toml, half of them on two cores beside three loops | 10 | 1, not avoidable | 0.79; 1.70 | 325 |
| ferrowind-shared.toml, likewise | 10 | 0 | 0.71; 1.64 | 301 |

## After 0.7.0: from 33 minutes towards 20

`.ci/run` took 33 minutes on 32 cores, and a failed run left nothing to trace it by.

We timed 0.7.0's suite and sampled each test's CPU time. Other builds overloaded the machine meanwhile, with up to a fifth of its time stolen, and the run was stopped before its live stage.
So the times below are too high, by about half for the emulated VMs. The [real runs](#the-real-runs) come last.

| in that run | cores held | cores used |
|---|---|---|
| tests of commands, logs, stores and metrics | 2 or 3 | 0.05 to 0.45, and up to 1 for three of them |
| emulated VMs that do not judge SYNCED | 2 | 0.2 to 0.9 |
| emulated VMs that do | 4 | 0.4 to 1.9 |

All 168 tests that ran passed, though compilers of the idle class were on their cores throughout. Their first stage took 540 s, because the fuzzers' build was confined to four cores, and because one build of the packages waited 240 s for twelve cores to be free at once.

### Tests that only wait

| option | verdict |
|---|---|
| give CTest three slots for each core, and let such a test take one slot on three cores | not built. Cores end up partly taken, so CTest counts room that a wide test cannot have, and that test then blocks the queue |
| a stage of their own | not built. It would add its whole length, where the builds' stage has room for them |
| pin none of them | not built. Tests that pick their first core would all pick the same |
| hold one core, and also run on two that such tests hold | chosen. CTest's count stays exact, so no test waits in the wrapper |

48 of them, four at a time on four cores of the overloaded machine, all passed. They held 1,494 core-seconds and used 383, where they would have held about 4,200.

We meant to give the VMs that judge SYNCED three cores, going by what they use. They ask for four before they judge anything, so they keep four.

### The rest of the schedule

| change | why |
|---|---|
| builds run on every core, in the idle class, twelve jobs each | a build on fixed cores leaves them idle at its end. All five with 32 jobs each might not fit in memory |
| the sanitizers' builds and tests are tests of the main run | they had three stages of their own, each with a tail |
| the linters run beside the main build | they fill its tail, and end before any test starts |
| `PARTS` deals a file's cases out, by GoogleTest's two variables | pytest-xdist lost: its workers would share one set of cores, which CTest must hold until the last has ended |
| the long scenarios get four benches, not two, and the short ones three, not one | they are 600 s and 66 s of scenarios |
| the audit's full host no longer runs alone | it held 32 cores for 90 s and used eight. The simulator's full hosts have always had neighbours |
| the fuzzers are built in batches of 6 files, not 18 | the longest compile fell from 227 s to 95 s |
| tests start in the order of their core-seconds | in the model, starting the longest first left four-core VMs to the very end, which cost about a minute. Any order that counts width did as well, within 5 s |

### clang-tidy

Since version 22 its checks skip the system's headers. Debian has it.

| CPU seconds, side by side | 19 | 22 |
|---|---|---|
| src/daemon/event_log.cpp | 43.7 | 15.1 |
| tests/storage/events/record_test.cpp | 34.8 | 8.3 |
| tests/servo/sync/rig.cpp | 16.1 | 4.2 |
| src/tools/cli/main.cpp | 9.9 | 2.0 |
| all 495 files, on the overloaded machine | not run | 2,469 |

We planted findings in a source file and its header, also in templates, lambdas, macros' arguments and specialisations of library templates. Version 19 reported 51, from 45 checks, 8 of them the static analyzer's.
Version 22 reported 49 of those. We had expected all: `bugprone-forward-declaration-namespace` and `misc-confusable-identifiers` compare our names with the system's, and so went blind.
With `--system-headers` they report theirs again. That second pass cost 55 to 90% of the first when it read each file alone, so it reads unity batches, in 925 s for the whole tree.
Running every check on batches lost on paper: a batch hides a missing include, and the analyzer and some checks look only at the main file.

Every check of version 19 still runs. Of the new ones, the eight that had findings are off, and so is one new option. Three new findings of old checks were false, and are marked.

### What the model says, and what is left

We replayed CTest's greedy order on those times, with the VMs' divided by 1.45, and with estimates from their scenarios for most live tests. CTest itself, given sleeps of those lengths, agreed within 1%.

| | core-seconds | seconds |
|---|---|---|
| the build and the linters | 4,000 | 130 |
| computing, with the tests that wait | 5,500 of CPU | 170 |
| mixed | 19,000 held | 615 |
| measuring, side by side | 12,000 held | 400 |
| measuring, one at a time | | 130 |
| all | | 1,445 |

The same figures give 0.7.0's schedule roughly 2,250 s, where it took 1,980. So we expect about 21 minutes, and only a real run can say on which side of 20 it falls. The default tests take 117 s in the model, after a build of about 70 s.
Held cores set the length now, not any one test. Each further cut puts a timed test nearer to other work:

| not done | would save, s |
|---|---|
| start the mixed stage once the packages are built, with the other builds and the linters still running in the idle class | 165 |
| hold three cores for a VM that judges SYNCED, and lend it the fourth | 70 |
| give the light live tests two cores, not three | 50 |
| let the crowds run beside light tests | 50 |

### The real runs

Each is `.ci/run` from a fresh clone, on 32 cores with no other work.

| schedule | ccache | build, and linters before the tests | before the measuring stage | measuring | all, s | result |
|---|---|---|---|---|---|---|
| three stages | empty | 179 | 909 | 546 | 1,634 | 2 of 505 failed |
| two stages, with the linters beside the first | the main build only | 31 | 769 | 465 | 1,266 | 506 passed |

The model had said 21 minutes for the first, and it took 27. Its computing stage lasted 320 s, not 170, and held a third of the cores. The two failures were one bug of a test's harness, which both sanitizers found.

**Two stages.** We took the first of the cuts above. All of 0.7.0's untimed tests had passed beside idle-class compilers on an overloaded machine, so only the measuring stage needs quiet. With the real durations, and a few more tests that only wait, that saved about five minutes.
One of those, `events_random_faults`, could then not be judged: with every core busy the hypervisor took 15 s from it. It went back among the measuring tests.

**The cache.** We had taken the second run for a warm one. But five of the six builds missed the cache: the sanitizers' because `-g1` puts the folder into the key, and the packages' because they did not use it. They took 100 CPU-minutes, and the VMs waited 219 s for them. All now share it.

**What limits it.** The tests hold 33,000 core-seconds, which is over 17 minutes of 32 cores, and use under half of that. Two minutes of it are five crowds that run alone. With an empty cache, the builds add 130 CPU-minutes, and 20 minutes is out of reach.
The three other cuts above would save about three minutes, but each puts a timed test on a core that another uses. We chose steadiness.

**With a warm cache** a third run took 1,135 s, and 2 of 506 failed. Neither is traced to its end.

- `cli_capture` saw a request received 525 ns after its Sync was sent, while it shared cores with other tests. It has cores of its own again, as in 0.7.0, but that is no cure: it then failed 2 runs of 104, against 0 of 80 with the programs of 0.7.0. That is too few to show a regression. The cause was found later. One responder cannot give that order, since it drops an answer whose stamps are out of order. But two may answer one request, and the guest may take the first one's Sync and the second one's Delay_Resp, which is sound. It showed once in 137,000 exchanges with four responders, and never in 67,000 with one. The test keeps its assertion, and runs one responder.
- A case of `events_old_handles` killed its guest 0.1 s after the launch, and the host logged no stop. A stop is logged as a dropout, so a guest that dies before its first SYNCED report has none. That this guest had made none is inferred: eight that had, and were killed within 0.3 s, all got their line. The case now waits for that report.

**With the tests of the new platforms** there are 523. A run from a fresh clone, with a partly warm cache, took 1,237 s, and `scripts/test` took 98 s. The next took 1,166 s. Each met one race that 0.7.0 has too.

- A case of `page_faults_together` deleted a state folder that no agent had yet made. Its agents live for 0.3 s each, and the disk was busy with the builds. It now waits for the folder.
- Three cases of `agent_epochs` have a stand-in for the agent, which reads a request with one `recv` and closes. The command sent the newline in a write of its own, which could come after that. It now sends the line whole.

In the second, `live_churn` also failed, because the simulator struck a fault 1.7 s late. Every promise held, and no guest dropped out. We then ran its scenario twice with each release, while the hypervisor took 14 to 22% of the machine.
Faults came at most 0.45 s late with today's programs, and 2.5 and 10.6 s late with those of 0.7.0. So stolen time is the likely cause. The test is unchanged, and can fail again on such a machine.

## Before 0.8.0: three more chance failures

A run on another machine failed 3 of 538 tests, which had all passed on ours. We had only the end of its log. None was the product's fault.

| test | cause | change |
|---|---|---|
| A crowd boots late (an expected failure) | Both of the file's tests took 6 s together, so we infer that 384 guests were on time. The next machine that we used took 3.3 s for them | The crowd grows by 64, from 256, until one is late. Steps of a half were too large: 576 guests took 26 to 42 s where 384 took 3.3 |
| The daemon outweighs busy VMs | Most likely [the emulator hung in the boot](silent-vm.md) | See there |
| The rescuer gives turns to threads with no pulse, under TSan | Most likely the controller's core stood still. The rescuer, on the other core, saw two turns fail, took that for a crowd, and rested for 1 s. The controller runs for 0.6 s | The rescuer shares the controller's core, so a stall stops both. The limit is unchanged |

**The rescuer's test.** It failed 3 times in 1,800 beside other tests. We first blamed the lock with which TSan guards an atomic, but a version that wrote only once still failed 2 in 3,600. Beside idle-class compilers it failed none of 875.
Then a task of priority 99 froze that core for 220 ms at a time. That test and its neighbour failed 42 runs of 91, and none of 111 after the change. A longer limit would have passed too, but would hide a rescuer that is a second late.

**Looking for the next ones.** That task is a cheap stand-in for a hypervisor that takes a core away, though threads can move off its core, and the kernel counts no stolen time. So we ran the suite beside it.

| tests, without emulated VMs | a core is frozen for 120 ms | runs | failures |
|---|---|---|---|
| 351 of all kinds, the short ones most often | never | 559 | none |
| 28 programs of unit tests | each of two, about once a second | 83 | none |
| 91 of real programs, in the mixed stage | one of four, every 0.6 s | 205 | none |
| 47 of the measuring stage | one of eight, every 1.1 s | 111 | one: the doctor rightly took the freezing task for a controller |

**Three stages again.** With builds and linters beside the first tests, every core and the disk were busy for a quarter of an hour. One of the races of the last section needed a busy disk, and the emulator mismeasures its TSC when it is held up.
Now the linters run first, and only the models run beside the builds. Tests could have waited for the linters' lock instead, but CTest would count that wait against their time limits. We chose that over the aim of 20 minutes, since one red run costs more than the minutes that it saves.

**What can still fail by chance.** `events_random_faults` wants 99% of clean readings called good. At a load average over 100 one seed got 98.3 and 98.9%, and passed four other runs. Eight fresh seeds on free cores got at least 99.67%.
The time that was missed was `unconfirmed`, just before dropouts. By the code, that follows when the first exchange after a dropout is too slow to prove 1 µs, as the manual says. We did not record that exchange, and the test is unchanged.

| `.ci/run` from a fresh clone, on 32 cores | build; linters | computing; mixed; measuring | all, s | result |
|---|---|---|---|---|
| two stages, with an empty ccache and other builds beside it | 75; 1,033, beside the tests | 1,259 for the first two; 488 | 1,822 | 538 passed |
| three stages | 31; 145 | 319; 613; 483 | 1,592 | 538 passed |

So the aim of 20 minutes is missed by six and a half. The last two stages alone take 18, since their tests hold 32,000 core-seconds and use 12,000.
