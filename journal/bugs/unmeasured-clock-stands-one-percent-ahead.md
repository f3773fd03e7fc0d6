# A clock whose rate was never measured stands 1% ahead at a marker

**Found by** the independent check.

**How it showed.** A clock had had one round before the daemon died. A marker 8 s later put it 80 ms ahead, where a measured one leads by 8 ms. It is unbounded, and the lead is 100 ms at most.

**Cause.** Such a counter may be 1% fast, and readers may have seen that.

**Open.** Any smaller allowance sets a fast counter's clock back: see [unseen-counters.md](../unseen-counters.md).

**Test.** `Leads.AreAThousandthOfTheOutageThoughTheRateWasNeverMeasured`, in tests/servo/sync/leads_test.cpp, is expected to fail.

**Closed by the ceiling.** A marker now holds the clock at the [ceiling](../ceiling.md), or a quantum above its date. No tie is kept, so nothing can age into a lead. What is said above describes the page before it, and the tests that remain no longer have a mark.
