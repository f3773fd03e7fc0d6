# Beside real-time loops, one core's guests can take over 3 s to be SYNCED

**Found by** the live test of full hosts, in one full test run of three on that machine.

**Promise.** SYNCED returns within 3 s on a host with no idle core.

**How it showed.** 24 guests with own oscillators ran on four cores, each with a real-time loop at half duty, on seed 1646906860. One guest was SYNCED 3.38 s after its boot, and another 3.30 s after an outage of the daemon. No reading was wrong, and no dropout was avoidable.
A run beside it seemed to show a herd, which [was the judge's mistake](rounds-bunched-once-after-an-outage.md).

**Cause.** Both guests were on one core, and had about one good exchange a second. The first one's bound narrowed to under 1 µs only at 1.40, 2.24, 2.36 and 3.38 s. The second had no good exchange from 10.0 to 12.4 s, and none from 12.5 to 13.6 s.
A margin that rests on so few [is on trial for a second](../../docs/internals/synchronization.md), and each guest entered at its first good exchange after that.

An exchange is good only if the agent and a responder on another core run at once, so the gaps of two loops must overlap. The responder on the guest's own core shares all of its gap, but takes the core away from it.
At half duty, 41 to 54% of the worst core's rounds are good. At a duty of 0.58 it is 2 to 30%, with up to 3 s between them, and guests are late in most runs. At 0.65 that core's guests never enter, in 0.4.0 either.
We do not know what narrowed the overlap in the failed run. Its slow core was not the one that is slowest in ours.

**Tried,** at a duty of 0.58, in runs of 14 s with 72 recoveries each. The variants ran in turn, while the load on the machine's other cores changed.

| recoveries over 3 s | 5 runs | 7 later runs |
|---|---|---|
| this release | 46 | 9 |
| 0.4.0 | 19 | 5 |
| A round with only slow exchanges moves the next to another place, as an unanswered one does | 16 | 18 |
| After such a round the guest rests for one tick at most | 30 | |
| The longest wait of 2 s counts from before the first samples, and no gap restarts it | 33 | |

None ends it, so none stayed. We took the first for a gain until the later runs.
This release may be worse than 0.4.0 here: it was in 6 pairs of runs, and better in 2. But one variant's runs range from 0 to 14. In virtual time, with 1 to 3% of the exchanges quick, this release was outside SYNCED for less time than 0.4.0.

**Fix.** None of those could end it, since at some phases the gaps do not overlap at all. A responder now [outranks the loops for short turns](../real-time-responders.md). A daemon that may not do that is as it was.

**Test.** `test_beside_real_time_loops_every_guest_is_back_in_time`, in tests/sim/live/test_full_hosts_long.py. tests/daemon/test_real_time_loops.py staggers the loops so that no gaps overlap, and fails every time at 0.5.0.
