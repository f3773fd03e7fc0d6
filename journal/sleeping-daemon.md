# A daemon that sleeps, and guests that book

**Superseded in part** by [responders that glance](responders.md). Guests still book their rounds, but no single thread spins for them or changes cores.

## The problem

By default 0.2.0 polled, and took 123% of a core with 24 guests. Its `windows` mode took 36%: it opened a window 128 times a second whether or not anybody needed one.
A guest on a shared oscillator needs 8 rounds a second, and the goal was 5%. A wake-up costs about 60 µs on our VMs, so that allows about 800 a second for everything.

The windows had also grown a grace, an overtime, up to three extra windows, and a search by which a lost guest found them. Each guessed at what the daemon could not know: whether a guest was still to come.

## Options

| option | judgement |
|---|---|
| Fewer fixed windows | Not built. A guest that has just resumed needs 128 rounds a second, and would wait 125 ms for its first. |
| The guest wakes the daemon | Not built. It needs a doorbell device and its server, and the pmem carrier has neither. |
| The guest writes when it will come, and the daemon listens until it has been | Chosen. One rule replaces the four guesses, and any mixture of rates costs only what it uses. |

The daemon still wakes at each tick, since it must publish its time every 10 ms. That is also when it notices a new booking.

## Where the time goes

24 settled guests by hand, on default settings with the watchdog on: one run of 8 s on 4 cores of a busy 32-vCPU VM, by each thread's `schedstat`.

| threads | wake-ups a second | µs each | % of a core |
|---|---|---|---|
| agents' timing | 196 | 70 | 1.37 |
| daemon's timing | 128 | 70 | 0.89 |
| agents' main and others | 30 | 111 | 0.33 |
| watchdogs | 48 | 32 | 0.15 |
| daemon's others | 9 | 93 | 0.08 |
| in all | 411 | | 2.83 |

The first two rows are what the promises ask for: 8 rounds a second, and the time every 10 ms. No function stood out in a profile except the spinning of both sides; the rest is the kernel's
switch and cold caches. So we stopped there. The cost of a wake-up depends on the machine: an idle VM of the same kind gave 3.3 to 4.0%, and earlier runs on a loaded one 4.7 to 5.5%.
With an endless loop on every core it is 6.3 to 7.5%, since the daemon spins for guests that the kernel runs late.

## Each mechanism, switched off

`experiments/scheduling/ablate.py`, live, three runs on an idle 32-vCPU VM. *Exchanges* are the worst guest's in a second, out of 1,024 at 128 Hz and 64 when settled.
*Busy* loads have endless loops at the programs' own priority, and *tied* ones hold a guest and a loop on each of two cores. No run had a dropout unless it says so.

| mechanism | load | with it | without | test that fails without it |
|---|---|---|---|---|
| the guest changes cores | 24 guests, 2 cores | 34 to 37% CPU, 1,020 exchanges | 114 to 122%, 219 to 237; when busy, 7 to 12 guests not SYNCED | `LeavesACoreThatNeverServedWithinTheRound` |
| it sleeps and tries again in the round | the same | the same | 124 to 134%, 34 to 58; 1 to 5 not SYNCED | the same |
| it forgives a core one missed round | 2 cores, busy | 55 to 74%, 521 to 702 | 107 to 118%, 99 to 158 | `ForgivesACoreOneMissedRound` |
| the daemon changes cores | tied | 210 to 265 exchanges | 0, and that guest not SYNCED | `LeavesItsCoreForAGuestThatStaysUnserved…` |
| it keeps its core between moves | 2 cores, busy; 4 cores, settled | 521 to 702; 3.3 to 3.8% | 495 to 642; 3.1, 3.8 and 6.2% | `test_a_daemon_that_sleeps_stays_on_one_core…` |
| it waits two ticks for a late guest, not 0.5 ms (was: extra windows) | 2 cores | 1,020 exchanges | 60 to 82; when busy, 8 to 14 not SYNCED | `ListensFromABookingUntilTheLastGuestHasBookedAgain` |
| a missed round is made up | 4 cores, settled, busy | 47 to 58 | 41 to 50 | `ASlowGuestMakesUpAMissedRoundAtOnce` |
| the guest sleeps for a late daemon | ferrowind-shared.toml in virtual time, 20 hosts | worst bound 697 ns, recovery 159 ms | 887 ns, 180 ms | `SleepsForADaemonThatWakesLate` |
| adjacent places | 4 cores, settled | 3.3 to 3.8% | 5.4 to 6.7% | `AHostOfTheUsualSizeIsServedInOneWakeUp…` |
| the rate limit | 1,024 guests, 32 cores | 378 to 416% | 2,610 to 3,020%; once 2 not SYNCED | `ObeysTheRateLimit` |
| nothing is sent to a dead daemon | 256 guests, 8 cores, a restart | 239 to 289%, 979 to 990 | 296 to 321%, 919 to 956 | `NeitherSpinsNorHurriesNorMovesForADeadDaemon` |
| patience grows in a queue | 300 µs of queueing | no dropout | a dropout in every run | `LearnsToWaitOutALongQueue` |
| lanes go before a crowded ring | flood.toml, six runs | p99 error 77 to 115 ns | 123 to 215 ns | `ABurstOnALaneIsWatchedInPreferenceToACrowdedRing` |
| the daemon wakes 30 µs early | 4 cores, settled | 3.3 to 3.8% | 3.5 to 3.8% | deleted |
| a burst keeps its ring slot | the ring alone, six runs | p99 error 109 to 147 ns | 109 to 139 ns | deleted |

The weakest cases are keeping the core and sleeping for a late daemon. The second showed no gain live, and on busy cores it costs CPU: 4.0 to 5.7% without it. It stays because without it a daemon that always wakes more slowly
than a guest is never met. Waiting long costs CPU there too (3.3 to 5.2% without), which we pay to keep guests SYNCED.

An earlier pass, whose figures were not kept, deleted credits for each core, a turn for the guest before the daemon moves, a shorter wait after the first answer, a flush before a ring request, and the daemon's dwelling on one ring slot.

## A crowd on a busy host

crowd.toml boots 256 guests, and later resumes them at once. *Busy* is an endless loop on every core, at the programs' own priority; the shipped units have a higher one. No run had a dropout.

| guests | cores | runs | last guest SYNCED after the resume |
|---|---|---|---|
| 256 at 128 Hz; on `auto` | 12, not busy | 2 each | 174 and 196 ms; 184 and 211 ms |
| 16 at 16 Hz among 128 others | 32, busy; 12, busy | 3; 1 | 243 to 276 ms; 402 ms |
| 256 on `auto` | 32, busy; 12, busy | 3; 1 | 412 to 488 ms; 712 ms |
| 256 at 128 Hz, at first | 32, busy | 3 | 386 ms, and **twice 3.45 s** |
| the same, some commits later | 32, busy | 12 | 348 to 899 ms |
| the same | 12 or 14, busy | 8 | 0.57 to 1.3 s |
| the same | 8, busy | 3 | too small a machine: the agents took 7 cores, and **a boot took up to 4.1 s** |

We never found the cause of the two slow runs, whose logs were not kept. Our guess was a beat. The daemon of so many guests hardly sleeps, so the kernel shares its core out in slices of 4 ms, whose cycle is
nearly the period of 7.8 ms. A guest whose place falls in the other task's slice stays there for many rounds, and each such silence restarts acquisition.

The beat is real. With a polling daemon and a loop on one core, a guest went unserved for up to 147 ms, and for 164 ms in a unit test. An unanswered round now moves the next to another place, without adding a round,
and the same load gives 36 ms (`DoesNotKeepMissingADaemonThatTakesTurnsOnItsCore`). But the crowd did not confirm the guess: six runs just before that change took 410 to 581 ms, and six just after it 348 to 899.
