# Guests that seldom meet the daemon need over 3 s

**Found by** a review of the checks. A test of overshoot ran this load, dropped the exit code, and did not assert the 1 µs. **Open, and not yet attempted.**

**How it shows.** In virtual time, agents lose 60% of their time and the daemon 30%, and each stalls in three exchanges of ten. 315 of 2,607 recoveries took over 3 s. Readings are honest meanwhile.

**Cause.** Not traced. Few exchanges get through, and long gaps [start the trial again](slow-path-and-absent-daemon-enter-late.md).

**Tests.** Each test of that load now asserts every other promise. `test_guests_that_seldom_meet_the_daemon_are_synced_within_3_s` is expected to fail.
