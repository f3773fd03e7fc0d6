# An upgrade of libc restarted daemon and standby together

**Found by** the tester who read the sources of outside software.

**How it showed.** By reading: needrestart restarts all users of an upgraded library in one command, and such a command ends both processes before either has started.

**Cause.** The packages had no rule for it.

**Fix.** The host's package tells needrestart to defer the standby.

**Cost.** The standby keeps the old library until somebody restarts it, or cotime is upgraded.

**Test.** `test_needrestart_leaves_the_standby_running_while_it_restarts_the_daemon` in tests/packaging/test_packages.py evaluates needrestart's own settings with the package's. needrestart itself was not run.
