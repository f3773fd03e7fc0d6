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

**Fix.** Every consent begins an epoch. If the clock is sound, the writer puts its next model in the next epoch, and states the consent with it. The one private reading is gone, and so is the consent that was stored in place.

| option | outcome |
|---|---|
| A new epoch at every release | Taken. It lasts, every thread and cycle sees it, and no reader has a case for it |
| An id that only the released handle keeps | Not built. That handle would be SYNCED in an epoch that no other shares, for good |
| A new epoch only after a disruption | Not built. The agent may have seen neither the leap nor its end |

**Cost.** `cotime new-epoch` in a healthy guest is no longer idle. It exits 0, each wait and cycle there returns `COTIME_UNTRUSTED` once, and the guest loses the id that it shared with its host's other guests. The clock keeps its bound.

**Tests.** `Order.TheEpochChangesWithThatStepBackWhicheverCallComesFirst`, and `test_new_epoch_in_a_healthy_guest_changes_only_its_epoch`.
