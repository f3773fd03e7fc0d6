# A clock whose bound is over 100 ms steps forward

**Found by** the same search in virtual time as [two stalls that settle a frequency](two-stalls-settle-a-frequency.md). Release 0.4.0 does not show it, and no live run has.

**How it showed.** A boot's first exchange was stalled for 218 ms, so the clock was set with a bound that wide. It then went forward in steps of some milliseconds, in HOLDOVER, with a true bound. That happened 358 times on 3,000 very crowded hosts. The manual allows such steps only while there is no bound.

**Likely cause.** `judge` in src/clock/terms.cpp lifts a clock whose bound is over 100 ms to just below each time that the host publishes. That keeps a later marker from setting it back.

**Open.** No fix has been tried. The clock could stay unset until an exchange proves it to 100 ms.

**Test.** `test_a_clock_that_was_set_from_a_long_stall_only_slews`, in tests/sim/virtual/test_fleet.py, is expected to fail.
