# Two markers on a new host whose daemon is down throw the clock ahead, and SYNCED never returns

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** A guest resumed on a new timescale whose daemon had crashed 4 s before. Its clock was level with that host's. After one more marked pause of 20 ms it was 4,062 ms ahead.
With the daemon back, it stayed in unbounded HOLDOVER and asked for a new epoch. On the same timescale, or with no second marker, it was SYNCED in 0.15 s.

**Cause.** `disrupted` in src/clock/page/terms.cpp drops the first marker's date, which is on the new timescale, and ties the clock to the dead daemon's last published time.
At the second marker, `reach` counts the daemon's whole outage as time that the counter may have run.

**Fix.** On a new timescale, the tie takes the later of the host's last time and the marker's date.

**Test.** `test_two_markers_on_a_new_host_whose_daemon_is_down_leave_the_clock_near_it` in tests/clock/page/test_faults_together.py.
