# `cotime events` printed nothing and exited 0 for a folder with no log

**Found by** the tester of the operator's tools.

**How it showed.** The manual page lists /var/lib/cotime-host/events as the host's logs. `--state` with such a folder, which is one level too deep, gave no output and exit code 0, though the logs had dropouts.

**Cause.** Any folder without `events/` passed for an agent's, and a missing log for an empty one. Likewise, with no agent running, the default folder was used if it existed, and the unit makes that even if `state` names another.

**Fix.** The command says that the folder has no log, and exits 3. It also refuses the folder of one guest's log on the host, whose lines it had called damaged. A script that asks with `--state` in a new agent's first second must ask again. The default folder is used only if it has a log.

| option that lost | why |
|---|---|
| Exit 3 only if the folder has subfolders, which an agent never makes | Landed, and taken out by the tester of the fix. An empty mount point, or any other wrong folder of plain files, still gave `[]` and exit code 0 |
| Exit 3 unless the folder holds only files that an agent writes | Written, and taken out. Two tests failed as soon as the agent wrote one more kind of file |

**Test.** `test_events_refuses_a_folder_that_is_no_state_folder`, in tests/tools/cli/test_operator_bugs.py.
