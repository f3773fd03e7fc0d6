# The daemon does not start while the CPU that `cpu` names is away

**Found by** the tester of the operator's tools. A running daemon served on when its CPU went offline, or out of `AllowedCPUs`. After a crash it refused to start.

**Cause.** The check of the setting tried to move there, so a state of the machine counted as a bad value.

**Fix.** Only a CPU that the machine does not have is refused. Otherwise the daemon starts with the shortfall `pin`, and takes the CPU when it can.

**Test.** `test_the_daemon_outlasts_its_cpu_and_its_vms_and_shares_its_settings`, in tests/packaging/test_units.py.
