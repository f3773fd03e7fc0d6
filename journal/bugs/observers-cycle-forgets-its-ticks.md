# After a marker, an observer's cycle forgets its last tick

**Found by** a tester of the clients. The tester of programs had suspected it, by reading.

**How it shows.** A plain user's cycle of 5 ms ran through a marked pause of 2 s and eight markers. About 400 ticks were neither given nor in `missed`.
At 1 s, one or two deadlines came twice in the guest's epoch. By the code, only one of such a pair can be ON_TIME or LATE. A member's counts are exact.

**Cause.** An observer is in a private epoch from a marker to the next exchange. The cycle starts afresh at each change of epoch, also at the return to the one that it left.

**Open.**

| option | outcome |
|---|---|
| Remember the last tick of the epoch that was left | [Built](../../experiments/resumed_cycle/former-run.patch). No deadline came twice, but each epoch counted the other's ticks as missed: 496 too many in the same run |
| Give out no tick in a private epoch | Not built. The manual says that an untrusted wait gives out the clock's next tick |
| Keep one last tick through a private epoch | Left to try. That epoch's first tick would have a `missed`, where the manual says 0. It must also start afresh if the private time is another host's |

**Test.** `Cycle.OfAnObserverCountsTheTicksOfAPause` is expected to fail.
