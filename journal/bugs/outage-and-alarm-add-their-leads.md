# On `tai`, a long outage and one alarm add up to a lead of 1.5 s

**Found by** a tester of [the fix for a long drift](marker-after-long-drift-loses-order.md).

**Promise.** SYNCED returns within 3 s.

**How it shows.** The daemon was down until the bound was 1.1 s, on a steep envelope. The host's sleep hook ran once, and the guest was paused under it. The daemon returned, and the guest was resumed under a dated marker.

| code | lead | within 1 µs after |
|---|---|---|
| This, 2 runs | 1.52 s | 3.04 and 3.05 s |
| This, with no hook, or on `raw` | 0.5 s | 1.0 to 1.1 s |
| Before that fix | 1.01 s | 2.03 s |
| 0.4.0 | none | 0.02 s |

**Cause.** The tie follows the bound up to 600 ms, and an alarm loosens it by 1 s more if the reference can step back. The paused agent never sees the time that would take that second back. The lead is paid back at half speed.

**Open.** Order and the 3 s cannot both hold here, and we keep order. In another history the clock has drifted 650 ms ahead, within its bound, and the reference steps back by 950 ms under the alarm.
The page and the region then look the same, if the counter may have jumped. An application has read 1.6 s ahead of the date, so a new handle must too. Release 0.4.0 drops its tie at an alarm, and so loses order at any jump back that follows.

| option | why not |
|---|---|
| Where the reference can step back, the tie follows a bound of only 300 ms | Tried. The lead falls to 1.41 s, and in that other history a new handle reads 192 ms low |
| The daemon says that the reference did not step | It now does, in its [account](late-seen-alarm-leaves-a-lead.md), which changes nothing here. It was down at the alarm, and the paused agent cannot hear it. Readers could, but a loaded library of 0.4.0 would stand 1 s above the others |
| The clock stands still until its lead is down to 1.2 s | A clock that is ahead is promised to run at half speed or more. It would stop for 0.5 s to be SYNCED 0.5 s sooner |

**Test.** `Alarms.AHeldOneLateInAnOutageLeavesALeadThatIsPaidBackInTime`, in tests/clock/page/alarms_test.cpp, is expected to fail. `Alarms.AStepBackUnderAHeldOneLateInAnOutageKeepsOrderAtAMarker` is the other history.

**Closed by the ceiling.** A marker now holds the clock at the [ceiling](../ceiling.md), or a quantum above its date. No tie is kept, so nothing can age into a lead. What is said above describes the page before it, and the tests that remain no longer have a mark.
