# A new daemon takes the standby's old descriptors for an application's

**Found by** the tester of the standby. **Open.**

**How it shows.** A guest that is a process is launched again, while the daemon is in a crash loop, or has restarted beside a stopped standby. For 3 to 5 s `status` warns of an old page in use, and the audit says unknown for a SYNCED guest.

**Cause.** The daemon asks the kernel whether anybody else has the region. Each daemon opens the regions anew, so the standby's mapping from the last one counts until it has been briefed again, and has let go at its next tick. The agent asks for only 0.5 s.

**What is left to try.** To let go sooner would cure most crash loops, but not a stopped standby. To put off the answer is no cure either, since the agent takes silence for doubt. The daemon and the standby would have to share one open file across restarts, which systemd could hold. Nothing was built.

**Test.** `test_a_new_daemon_takes_no_region_for_one_in_use_that_only_a_stopped_standby_has` in tests/daemon/test_standby.py is expected to fail.
