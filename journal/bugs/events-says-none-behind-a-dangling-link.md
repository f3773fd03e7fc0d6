# `cotime events` says "No dropouts." when its link leads nowhere

**Found by** the tester of the clients. [events-says-none-without-its-link](events-says-none-without-its-link.md) is the same mistake with no link at all.

**The promise.** The host's log lists every dropout, or says that some may be missing (docs/reference/cli.md).

**How it showed.** A guest had a dropout and left, and the daemon was stopped. `cotime events --regions` listed the dropout. With the state folder moved away, as when its disk is not mounted, it printed "No dropouts." and exited 0.

**Cause.** `show_hosts_log` takes the logs for found if the link exists, since the folder behind it comes only with the first guest (src/tools/cli/events_command.cpp).

**Fix.** The daemon makes the folder at its start, and the command requires it. An empty mount point shows too. Beside a daemon of 0.4.0 that has never had a guest, the command now exits 3.

**Tests.** `test_events_does_not_deny_dropouts_when_the_state_folder_is_away` in tests/tools/cli/test_operator_bugs.py, and `test_logs_that_have_gone_are_not_taken_for_no_dropouts` in test_gaps_in_the_record.py.
