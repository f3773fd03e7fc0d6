# Leads on programs and time sources

The testers of 0.6.0 left suspicions that they had no time for. This is what came of each.

## `cotime run` and the library

| lead | outcome |
|---|---|
| Cycles were once UNTRUSTED for 20 s around a move and a marker | Not reproduced, and no log was kept. We ran 123 moves, each with a marker after it, under five cycles of members and observers on cores that builds and other tests kept busy. No fast cycle was UNTRUSTED for over 0.3 s in any. Nor in 120 on 0.6.0, for over 0.45 s |
| TAI, leap seconds and steps were not run | A later tester ran cycles through them on a real kernel in a VM, and eight loops under `cotime run` on a stand-in. None fired wrongly, and each regained its phase |
| A program with AddressSanitizer does not start | Shown and fixed: `test_a_program_with_address_sanitizer_starts` |
| `cyclictest -x` shows negative latencies | Its own fault. It gave -955 µs with no `cotime run`. After an overrun, rt-tests 2.4 moves its deadline on both by the timer's count and by the clock |
| Python's `time.sleep` may lock by chance | It takes two steps that are right to the nanosecond, and did not happen in 31,000. The clock would step forward by under a period, within its budget, as for any loop. The false warning now takes eight equal steps. Another 30,000 sleeps gave neither |
| A fix keeps its fourth try, however wide | Fixed: it keeps the narrowest |
| A slow timer that locks first leads the run | Fixed by [one clock](../one-clock-for-a-run.md): `fast_after_slow` |
| A busy loop may lock onto a tick that has passed | Shown, and it lasts for several ticks. [Open](../bugs/run-busy-loop-is-late-as-it-locks.md), with a proof |
| A timerfd that is read late at 4 kHz gives up its tick | Gone with [the old reads](../replaced-calls.md). An expiry that is due is given at once |
| A closed timer still limits the others' lead | Now for 100 ms |
| The timer's mutex inherits no priority | Fixed, with the old reads |
| No new edge after `-EINTR` | Shown and fixed: `CycleInALoop.GivesANewEdgeAfterASignal` |
| An observer's `missed` leaves out a pause | Shown, and [fixed](../bugs/observers-cycle-forgets-its-ticks.md) |

## Time sources

| lead | outcome |
|---|---|
| A slight breach misleads deadlines | [Open](../bugs/slight-breach-misleads-deadlines.md) |
| A host that is locked 23 ms from its grandmaster is `healthy` | No promise names a limit. The offset is shown and exported, and is right |
| A fed guest whose clock is set back by 5 s stays wrong for 5.7 s | Shown, and [open](../bugs/fed-clock-stays-set-back.md). The cause is in chronyd |
| A rarely sampled reference clock is `lost` at times | As the manual defines it, and on the safe side |
| With timemaster, `auto` asks only chronyd | Its answer is true, and names chronyd. Since 0.8.0 it [asks the ptp4l behind chronyd too](../grandmaster-quality.md) |
| A hung chronyd passes for fed; the kernel's error does not grow in a suspend | Both were shown and fixed |
| `CotimeGrandmastersDiffer` has no `instance` | It is about several hosts |
| A scrape that meets the daemon's stop gets 200 with no series | True by reading, and it would raise `CotimeGuestGone`. It now fails with 500. No test forces that instant |
| chrony's development branch drops leap seconds | Not run. The manual is for Debian 12's chrony 4.3, and 4.9 takes the file too |

## The dialogues, against the programs' source

We read src/daemon/utc/source_dialogues.cpp and the feed's sample against Debian's linuxptp 3.1.1 and chrony 4.3, and found no mistake.

| what | where |
|---|---|
| The places of class, identity, port state, Sync interval, offset and ingress time | ds.h and tlv.h. A grandmaster's port is reported as MASTER (port.c) |
| The ingress time is 0 after a step or a new master, and moves with each Sync even while the clock runs free | clock.c. So a step shows as `lost` until the next Sync |
| A question with no boundary hops is not forwarded, and one of another domain or transport is ignored | clock.c and port.c |
| The codes of the two commands, and the places of state, mode, reach, stratum, leap and both offsets | candm.h and cmdmon.c |
| The frequency is the fourth number after the reference time | candm.h. Its sign was checked against the real chronyd, as it steered a stand-in kernel |
| A sample of another size or magic is dropped | refclock_sock.c |
