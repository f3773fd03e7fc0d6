# After going back to 0.5.0 and forward, the daemon cannot ask ptp4l

**Found by** the tester of the operator's tools. The source stayed `unreachable` through restarts of the daemon and of ptp4l.

**Cause.** Going back deletes the file of the deputy's socket while that is active. systemd closes it, but goes on calling it active, so nothing starts it again.

**Fix.** At an upgrade, `postinst` stops the socket and the deputy just before it restarts the daemon, which brings both back. That also mends a host that 0.6.0 took back.

**Test.** `test_a_host_that_went_back_and_forward_has_its_deputy`, in tests/packaging/test_guide_steps.py.
