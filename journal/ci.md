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

**What is left.** The simulator's daemon may now take a real-time priority, as the packaged one does, which makes a fault test easier. [A second reader](second-reading.md) objected, so the full hosts that held without it still run without it.
Some set-ups still sleep, mostly to give a wrong line the time to appear in a log. A slow machine makes those weaker, and seldom red.

**The runs that were fixed beforehand,** at 630f847, on a machine that other work loaded too. None failed, and none was repeated.

| | runs | dropouts of the worst guest | slowest recovery; boot, s | worst error, ns |
|---|---|---|---|---|
| 256 guests on 4 busy cores, each oscillator | 10 and 10 | 0 | 1.80; 2.39 | 478 |
| 24 beside real-time loops at half duty, each oscillator | 10 and 10 | 0 | 0.51; 1.30 | 303 |
| ferrowind.toml, half of them on two cores beside three loops | 10 | 1, not avoidable | 0.79; 1.70 | 325 |
| ferrowind-shared.toml, likewise | 10 | 0 | 0.71; 1.64 | 301 |
