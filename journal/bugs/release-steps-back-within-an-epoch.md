# A released handle steps back within one epoch, and its cycle falls asleep

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** A handle [stood 100 s ahead](consent-leaves-a-handle-standing.md) of a healthy clock, and `cotime new-epoch` released it. The promise is that `epoch` changes with every step back.

| the handle's first call after the consent | its next `cotime_now` |
|---|---|
| None | 99 s back, in a private epoch, as promised |
| `cotime_synced_until`, `cotime_to_utc`, or another thread's read | 99 s back and SYNCED, with the same `epoch` and `disruptions` |

A cycle of 10 ms on such a handle returned `COTIME_UNTRUSTED` once a period until the consent. Then it did not return in the 2 s that were watched, in 5 runs of 5, though the clock was SYNCED. After a consent that began an epoch it ran on.
0.4.0's cycle falls asleep too, already at the marker.

**Cause.** `Reader::keep_order` shows the step in one reading alone, and any call or thread may take that one. A cycle reads many times for each tick. It has given out a tick 100 s ahead, sees the same epoch, and so waits for the tick after that.

**Suggested fix.** The change of epoch must last. Begin an epoch at every release, or let a handle that went back keep an id of its own. Either costs an id that is shared with others.

**Test.** `Order.TheEpochChangesWithThatStepBackWhicheverCallComesFirst`. Open.
