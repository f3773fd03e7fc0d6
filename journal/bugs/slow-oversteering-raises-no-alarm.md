# A reference that left its limit slowly raised no alarm

**Found by** the tester of the core.

**How it shows.** `tai` ramped to 22 times its limit with no alarm. A guest with no agent was then 12.9 µs off, with a bound of 10.4.

**Cause.** The daemon's watch allowed an oscillator's envelope on top of the limit. A guest may have spent that envelope on its own oscillator.

**Fix.** No steered reference gets an envelope. We first kept it for PTP devices, thinking that the TSC's wander could not be told from their steering. But `tai` follows a server, and so wanders against the TSC just as much. The limit now means the same for both.
Adding the watch's envelope to each guest's would have kept the bounds true too, but not the promise of an alarm.

**Cost.** A host whose TSC wanders against its reference by over twice the declared limit gets an alarm each time. Declare a limit that covers that.

**Test.** `test_a_reference_that_leaves_its_limit_slowly_raises_the_alarm` and `test_so_does_a_ptp_device`, in tests/daemon/utc/test_steered_references.py.
