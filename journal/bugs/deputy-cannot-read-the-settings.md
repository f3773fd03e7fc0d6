# The deputy cannot read settings that only the group `cotime` may

**Found by** the tester of the operator's tools. With a file of mode 0640 the daemon served, the deputy was restarted every second, and `status` blamed ptp4l.

**Cause.** Its unit replaces the group `cotime` with root's, for ptp4l's socket.

**Fix.** It has both.

**Test.** `test_the_daemon_outlasts_its_cpu_and_its_vms_and_shares_its_settings`, in tests/packaging/test_units.py.
