# With a bound of over 100 ms, the clock goes up and down four times a second

**Found by** the tester of the core, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** An agent on default settings was killed just after its first round, and the daemon ran on. Nothing was done to the counter. After 40 s, one handle's bounded readings went back by 212 ms, again and again, within one epoch.
That needs a clock which is over 200 ms behind and still within its bound. The first round had aimed at the slow edge of the frequency. An unmarked freeze of 0.3 s under a bound of 0.8 s gave falls of 99 ms, and a counter that is 0.9% slow gave up to 589 ms.
Under the same bound, a clock that was not behind kept order. docs/reference/promises.md says that no reading is earlier than one before.

**Cause.** `judge` in src/clock/page/terms.cpp lifts a clock whose bound is over `kMostDrift` to 200 ms below the host's time, and calls that no disruption. `Reader::read_quickly` knows nothing of this lift, and a summary lasts for two hours whatever its bound.
With a silent agent, a handle reads carefully four times a second, and in each `cotime_synced_until`. Those readings are lifted, and the quick ones between them are not. A high-water mark in the handle hides the fall from that handle, but not from others.

**Fix.** A quick read whose bound is over `kMostDrift` gives way to the careful one. That is one comparison, and also holds for a summary that an agent of 0.4.0 wrote.
The lift itself [was later deleted](vague-clock-steps-forward.md), and this comparison with it.

**Test.** `WideBound.QuickAndCarefulReadsKeepOrder` in tests/clock/page/wide_bound_test.cpp.
