# `doctor --cell` passed a host whose TAI was never SYNCED

**Found by** the tester of the tools.

**How it showed.** With a steering limit of 200 ppm the bound was 1.8 µs, so no tick was trusted. The verdict was healthy.

**Cause.** The check asked only whether a limit was set. Our own test of a healthy cell declared 1,000 ppm.

**Fix.** In a guest it judges the bound of a translation that it makes. On a host it adds the translation's bound to each SYNCED guest's.

**Cost.** A stall of the daemon just then fails the check.

**Test.** `test_the_doctor_names_what_a_host_and_its_guest_lack_for_a_cell` in tests/daemon/utc/test_hosts.py.
