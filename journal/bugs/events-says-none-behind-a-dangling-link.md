# `cotime events` says "No dropouts." when its link leads nowhere

**Found by** the tester of the clients. [events-says-none-without-its-link](events-says-none-without-its-link.md) is the same mistake with no link at all.

**The promise.** The host's log lists every dropout, or says that some may be missing (docs/cli.md).

**How it showed.** A guest had a dropout and left, and the daemon was stopped. `cotime events --regions` listed the dropout. With the state folder moved away, as when its disk is not mounted, it printed "No dropouts." and exited 0.

**Cause.** `show_hosts_log` takes the logs for found if the link exists, since the folder behind it comes only with the first guest (src/cli/events_command.cpp).

**Suggested fix.** If the link dangles, require that the parent of its target, the state folder, exists. Better still, have the daemon make the folder at its start: an empty mount point then shows too.

**Open.** The test is `test_events_does_not_deny_dropouts_when_the_state_folder_is_away`, in tests/cli/test_operator_bugs.py.
