# chronyd once got no sample for 20 s

**Found by** a repeated run of tests/agent/test_chrony.py, before release 0.4.0. It has not come back, and its output was not kept.

**Cause.** Not traced. The agent feeds chronyd only while it is SYNCED, so a guest that was not would explain it. We suspect that a polling daemon and its agent shared a core.

**Tests.** `test_an_unpinned_daemon_serves_a_guest_that_is_tied_to_each_of_its_cores`, in tests/daemon/test_shared_cores.py, covers that guess. `test_chronyd_gets_a_sample_after_each_restart_of_the_daemon`, in tests/agent/test_chrony.py, repeats the step that failed.

**Closed without a trace.** That test was marked as a race, so it could not fail at any rate. We ran it 335 times without the mark, which is 1,005 restarts of the daemon, and chronyd got its sample every time.
Three copies ran at once on three cores, one of them on only two, beside compilers and emulated VMs. So the mark is off, and a return of the bug now fails the test.
