# A change of steering within the limit was saved as the guest's frequency

**Found by** the tester of the core.

**How it showed.** With `tai` and a limit of 20 ppm, the time daemon changed its rate by 15 ppm. Saves soon after replaced a right frequency by one that was up to 12 ppm wrong. Bounds stayed true.

**Cause.** A save [takes the host's steering out](slew-is-served-and-saved.md) of the guest's estimate. The daemon has measured a change within 2 s, but the guest's filter expects none: after 30 s of calm, it took 23 s to follow.

**Fix.** The agent remembers the range of the steering over the last one to two minutes. While twice that range covers the difference from the stored frequency, a save keeps that frequency. The asymmetry is saved as usual.
Waiting for steady steering would never save beside a restless time daemon. Keeping the frequency whenever the limit covers the difference would never mend a first save that was wrong.

**A second fix.** A look for chance failures of its test showed that the guest can be the quicker. After a marker it measures afresh, while the daemon's mean of 2 to 4 s shows only a third of the change. Then 4 of 6 saves were 10 ppm wrong.
The daemon now also tells how far its latest quarter of a second surely differs from that mean, and the range includes that.

**Cost.** On a steered reference, a real change that is as small as the steering's is saved up to two minutes later. A first save, or one by an agent that started after the change, can still hold part of it until the next.

**Tests.** `test_nor_is_one_within_the_limit_saved_while_the_guests_estimate_lags_or_leads`, in tests/daemon/utc/test_slews.py, `SteeredRate` in reference_rate_test.cpp, and `HostSteering` in tests/storage/store/services_test.cpp.
