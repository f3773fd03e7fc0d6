# The host's standing gave `steering_limit_ppm` as 0

**Found by** the tester of the connectors.

**How it showed.** With the reference `monotonic` or `tai`, `cotime now` printed "steering_limit_ppm 0 kept", whatever was declared. After a step, the doctor said to raise that limit, which cannot help.

**Cause.** Against those references the system clock can only step, so the daemon's model works with a limit of 0. That figure was published as the setting.

**Fix.** The declared value is published. The doctor's advice says which part is for the reference `raw` alone.

**Test.** `test_the_standing_gives_the_declared_limit`, in tests/daemon/utc/test_hosts.py.
