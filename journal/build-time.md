# A test run that fits on two cores

**Superseded in part** by [tests that get one try](ci.md), which has today's schedule. No test gets a second turn. The unity build stays.

## The problem

`scripts/test` must take under 15 minutes on 2 cores, from a fresh clone. 0.3.0 took 12 min 38 s. By 0.4.0 it took 33 on a busy machine: 15 to build and 18 to test.

Ninja's log gave 1,844 core-seconds: 910 for the product, 753 for the tests, and 148 for benchmarks and experiments. No file took over 31 s.
A test file cost about 10 s whatever its length, since each one parses and instantiates the same library templates.
The tests were mostly live. Those wait in real time and need both cores to themselves, so no schedule shortens them.

All figures are from a 32-core VM with other builds on it. The same compile varied by up to half from one minute to the next.
Pairs marked * ran at the same time on neighbouring cores. The others compare two whole builds.

## The build

| change | core-seconds, before and after | kept |
|---|---|---|
| unity batches in the product | `src/hypervisor` 49, 25*; all of `src` 910, 576 | yes |
| unity batches in the tests | the judge's tests at `-O3` 52, 19 to 33 | yes |
| `-O1` for test code, on top of that | judge 33, 21*; store 41, 25; monitor 27, 21* | yes, but for the clock's and the transport's tests, which race inline code |
| benchmarks and experiments only with `--long` | 148, 0 | yes |
| the planted programs link the product's `main` objects | 58, 5 | yes |
| unity batches in `config`, `control` and `store` | 68, 65 | no |
| `-O0` or `-Og` for test code | the judge's tests 14.4 to 16.8, 13.0 to 16.3 | no: little gain, and the tests would run slower |
| precompiled headers | two tests 7.8, 6.1 and 15.8, 13.1; three library files 3.0, 2.0 and 9.8, 10.3 and 11.6, 9.8 | no |
| fewer collections in GCC (`ggc-min-heapsize`) | from 15% less to 8% more | no: it costs memory |
| `-O1` for the product's cold code | the report 16.5, 12.5 | no: the product should not change to suit its tests |

The whole build went from 1,844 to 896 core-seconds.

We expected precompiled headers to gain most. They save parsing, but GCC instantiates and optimises the templates again in each file, and that is most of the time. A batch does it once.

A batch is linked whole. At first the simulator gained Prometheus as a dependency, for one class of the daemon's, and the fault injector gained the logger.
So files that another program uses alone stay out of the batches, and `config` has none. Code on the timing path stays out too, so that its inlining is as it was measured.
The batches showed thirteen types called `Arguments` and five other repeated names, which we renamed. A batch also hides a missing include, so clang-tidy still reads each file alone.

## The tests

We did not run live tests side by side on two cores, or beside the build. It would be the largest gain, but anything else on a live test's cores is a stall.
That left moving tests to `long`, which CI runs. None was shortened.

| moved | seconds on 2 cores |
|---|---|
| the fuzzers, with their own build | about 230 |
| the audit | 101 |
| the simulator's own live tests, the planted defects, and the report's page | 92 |
| `doctor`, `events`, `qualify`, the alert rules, chrony, and simulated UTC | 111 |
| the host's and the guest's faults by hand | 117 |
| three searches of the page's model | 37 |
| the benchmark suite | 12 |

The default tests then took 339 s, and the whole run 13 min 11 s, as a user who is not root. It left nothing in `/dev/shm`.
A second run, on a later commit and a busier machine, took 14 min 31 s, of which 350 s were tests. So we also moved `status` and the upgrade by hand, which took 36 s.
The price is that a fault in one of those commands shows only with `--long`.

## CI

This was 0.4.0's schedule. [ci.md](ci.md#after-070-from-33-minutes-towards-20) has today's.

The emulated upgrade takes over 9 minutes and must wait for two builds of the packages. CTest knew no cost for it, so it could start late. It now starts first.
The linters run beside the sanitizers' builds, at the lowest priority. We did not run them beside the sanitizers' tests, some of which wait on real time.
Neither change has been timed on 32 cores. The tests alone hold about 19,000 core-seconds, which is 10 minutes of such a machine, so 15 minutes for all of CI is out of reach this way.

## The second turn

A review of `few-skips` found that a failed test was never run again. But it guessed each test's name from its file's, and cleared the tally before the second turn.
If one guess among several was wrong, that test's skips were forgotten, and the run could pass. No test that skips has such a name today.
CTest now tells each test its name, and a name that selects nothing is an error. The old test of this script never reached a second turn, since it gave CTest's options to pytest.

At e2eac88, a fresh clone took 12 min 55 s on 2 cores of a busy machine, without root, and passed.
