# In an array, a near deadline gives a distant one its bound back

**Found by** the tester of [the fix for distant deadlines](deadline-beyond-an-unannounced-leap.md), from the code.

**How it showed.** The reference was `tai`, on a stand-in for the kernel's clocks. Late on 29 June, `cotime_from_utc_many` was given 23:00 on 30 June and then 01:00 on 1 July.
The second had a bound of 11 ms, and came 1 s later once the leap second was announced. Alone, or first in the array, it was unbounded.

**Cause.** One translator serves a whole array. The fix kept a doubtful deadline from lifting that translator's limit on predictions, but any earlier item had lifted it for all.

**Fix.** The doubt is applied to each item's own bound. Nothing else that the translator keeps depends on an item's time, except how much history it has read.

**Test.** `DistantDeadline.TakesNoBoundFromANearOneInTheSameArray`, in tests/daemon/utc/calendar_test.cpp. The first case, run again, is unbounded in either order.
