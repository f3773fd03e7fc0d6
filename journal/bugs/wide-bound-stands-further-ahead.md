# After a short pause under a wide bound, the clock stands further ahead than the checker allows

**Found by** a search of drawn faults in virtual time. **Open.**

**How it shows.** A marked pause comes while stalled exchanges keep the bound over a millisecond. The clock then stands some microseconds further ahead than the checker's limit, and `cotime sim` reports a breach of `slews_only`.
Such a clock has no bound, and keeps order.

Here three in ten of the agent's exchanges stall, for up to 100 ms.

| 200 hosts of 8 guests | hosts past the limit | by |
|---|---|---|
| a pause of 20 ms, 0.1 s after the boot | 5 | 1.7 to 5.3 µs |
| the same, with release 0.5.0 | the same 5 | the same |
| a pause of 1 s instead | 0 | |
| a pause of 20 ms, 2.1 s after the boot | 0 | |

**Cause.** The page allows 1% of the time since its [tie](../../docs/internals/clock-page.md#order-across-a-jump), which lies a bound before the last reading. The checker allows 1.1% of the time since that reading.
So the excess is at most 1% of the bound, and a long pause hides it. If a second marker follows, the checker withdraws its whole allowance for that one, and so reports far more: 10.8 ms, in a trace whose excess was 30 µs.

**What was tried.** No fix yet. Widening the checker's limit by 1% of the bound would pass the test, but would only excuse the lead. A ceiling on the page, in place of the tie, should remove it.

**Test.** `test_a_short_pause_under_a_wide_bound_leaves_no_more_lead_than_allowed`, in tests/sim/virtual/test_fleet.py, is expected to fail.

**Closed by the [ceiling](../ceiling.md).** A marker's lead no longer depends on the bound. The test has no mark.
