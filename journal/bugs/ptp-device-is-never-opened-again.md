# A PTP device that comes back is never opened again

**Found by** the tester of the clients and connectors.

**How it showed.** On an emulated host with Linux 6.1, the reference was a link to the clock of an e1000e card. The driver was unbound and bound again, and the link was pointed at the new device. 8 s later the daemon still said that the reference could not be read, and so it served nobody. A restarted daemon read the device at once. The emulated card's clock does not tick, so no guest was SYNCED in that run; the test's stand-in does tick.

**Cause.** `Reference` opens the device once. That descriptor fails for good once the device is removed. It also keeps the old number in use, so the device came back as `/dev/ptp1`, and a plain `/dev/ptp0` would not have come back at all.

**Fix.** While the reference is unreadable, the main thread lets go of the device and opens its path again. The new descriptor takes the old one's number, so the responders' clock id stays valid and they need no lock.
The alarm already stands, and the usual comparison decides whether the device's time begins a new timescale. The fix was tried on the stand-in, and not on an emulated card.

**Test.** `test_the_daemon_serves_a_device_that_has_come_back`, in tests/daemon/test_removed_device.py.
