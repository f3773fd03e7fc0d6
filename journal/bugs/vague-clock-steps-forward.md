# A clock whose bound is over 100 ms steps forward

**Found by** the same search in virtual time as [two stalls that settle a frequency](two-stalls-settle-a-frequency.md). Release 0.4.0 does not show it, and no live run has.

**How it showed.** A boot's first exchange was stalled for 218 ms, so the clock was set with a bound that wide. It then went forward in steps of some milliseconds, in HOLDOVER, with a true bound. That happened 358 times on 3,000 very crowded hosts. The manual allows such steps only while there is no bound.

**Cause.** `judge` in src/clock/page/terms.cpp lifted a clock whose bound was over 100 ms to 200 ms below each time that the host published. It did so because a clock that the host has left behind was lifted that far, and [fell back](later-signal-erases-an-earlier-one.md) when a wider bound came to cover the lag.

**Fix.** That rule is deleted, with its check in the quick read. A clock that is left behind is now lifted no further than what it will show when its bound covers the host's time again. So there is nothing to fall back from, and a clock with a bound is never lifted.
A search by halves finds that value. The formula `host - 2 x bound` would be simpler, but falls as the host's time rises, once the bound grows at over half speed.
Leaving the clock unset until it is proved to 100 ms was not tried. It would not cover a bound that has grown in an outage.

**Cost.** After an unmarked freeze with no agent, a clock with a bound of over 200 ms stays behind by that bound, where it was 200 ms behind. It shows no bound either way. A loaded library of 0.4.0 still lifts to 200 ms, so it then reads higher than this one.

**Test.** `test_a_clock_that_was_set_from_a_long_stall_only_slews` in tests/sim/virtual/test_fleet.py, and `WideBound.TheClockNeitherFallsNorStepsOnceItHasABoundAgain`.
