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

**Open.** A fix to try: a lower `kWidestTie` where the reference can step back, so that the sum stays under 1.4 s.

**Test.** `Alarms.AHeldOneLateInAnOutageLeavesALeadThatIsPaidBackInTime`, in tests/clock/alarms_test.cpp, is expected to fail.
