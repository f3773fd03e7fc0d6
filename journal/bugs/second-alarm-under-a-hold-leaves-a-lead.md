# A second alarm under a held one puts the clock ahead at the next marker

**Found by** the third tester of the core, on the programs after 0.4.0, from a lead of 0.72 s under random faults. Release 0.4.0 itself does not show it.

**Promise.** SYNCED returns within 3 s. On the `raw` reference, dated markers leave a lead of about 200 ms at most.

**How it showed.** On default settings, the host's sleep hook ran `pre`. Nothing was suspended. A second alarm came 3 s later, and the guest was then paused. The alarm was lifted, and a second afterwards the guest resumed under a dated marker.

| the second alarm | ahead at the resume | SYNCED after |
|---|---|---|
| None | 0 | 0.17 s |
| The daemon is killed and started | 3.1 s | 6.2 s |
| The hook runs `pre` again | 3.1 s | 6.2 s |
| With the daemon down, the hook has run `pre` and `post`, so the alarm is still held, and runs them again | 3.1 s | 6.2 s |

Each ran twice. In the last case the lead is the whole time between two suspends.

The lead counts from the host's last published time, so an outage of 4 s before the hook gave 4.2 s. One run of the hook was enough for a guest that had once lost its region: by the code, `notify_guests` tells such a guest twice.
A cut of the region under the hold does in place of the pause and the marker.

**Cause.** At any alarm that comes under a held one, `retie` in src/clock/page/terms.cpp takes the tie's time back to the host's last time, and leaves `tied_at` in the present. [The time that the daemon leaves at the lift](held-alarm-counts-twice.md) mends that, but only if the agent sees it before the marker.
A paused agent does not, so `reach` counts the hold as time that the counter may have run since.

**Fix.** The tie is taken back only by the alarm that ends the hold. A second alarm says nothing new about whether the reference stood still, so the tie is now as it would be without one.
On a reference that can step back, each such alarm still [adds its second](markers-between-alarms-pile-up-a-lead.md).

**Test.** `Alarms.ASecondOneUnderAHoldLeavesNoLeadAtTheNextMarker`, in tests/clock/page/alarms_test.cpp.
