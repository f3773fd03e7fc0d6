# A reference that leaves its limit slowly raises no alarm

**Found by** the tester of the core.

**How it shows.** `tai` ramped to 22 times its limit with no alarm. A guest with no agent was then 12.9 µs off, with a bound of 10.4.

**Cause.** The daemon's watch allows an oscillator's envelope on top of the limit. A guest may have spent that envelope on its own oscillator.

**What is fixed.** The kernel's clocks come from the TSC itself, so they now get no envelope. A host whose frequency correction wanders by more than its declared limit gets alarms that it had not before.

**What is open.** A PTP device has its own oscillator, so the daemon cannot tell its steering from the TSC's wander. The guests would have to add what the watch allows to their own envelopes. That was not tried.

**Test.** `test_a_reference_that_leaves_its_limit_slowly_raises_the_alarm` in tests/utc/test_steered_references.py. `test_so_does_a_ptp_device` is expected to fail.
