# A clean stop of the agent lost its last second of events

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** Of six dropouts that ended 0.05 s before a SIGTERM, the log had the end of one.

**Cause.** The main loop returned with rounds still in its queue.

**Fix.** The timing thread finishes its round, and the services get all that waits before they end.

**Test.** `test_a_clean_stop_logs_all_that_has_happened`.
