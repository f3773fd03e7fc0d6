# A step of the system clock is not counted under an alarm

**Found by** the tester of the clients and connectors, from the code.

**How it showed.** On a stand-in for the kernel's clocks, the system clock stepped by 50 ms. With the reference `raw`, `cotime_host_standing` then gave 1 for `steps`. With `tai` it gave 0, though the manual says that this is how often the clock has stepped. The metric of steps has the same source.

**Cause.** A step was found as a change of the offset from the reference between two looks. `tai` steps with the system clock, so that offset stays the same. The step also raises an alarm, after which the looks begin afresh; so a step during any alarm was missed too.
So was one of under 2 ms, which steering could explain, and a step of the reference alone could pass for one.

**Fix.** The count no longer rests on the reference. At each look, and during an alarm, the daemon compares the system clock with `CLOCK_BOOTTIME`. The kernel steers the two together, so only a step moves one against the other. A leap second is told apart by the offset of TAI.
Counting each alarm `stepped` under `tai` would have been wrong for a TSC that was reset.

On the programs, a stand-in stepped by 50 ms, and 80 ms later by 20 µs. The metric gave 0 under `tai` and 1 under `raw`. It now gives 2 under both. No real kernel's clock was stepped.

**Cost.** Four more reads of a clock at each look. A small step that breaks the steering limit now counts as a step, and no longer as a breach. Steps between two looks count as one, and those of an alarm show once it is over.

**Test.** `Reference.AStepThatRaisesAnAlarmIsCounted` and the four tests after it, in tests/daemon/utc/steering_test.cpp.
