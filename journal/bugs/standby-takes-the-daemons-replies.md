# The daemon and its standby took each other's replies from chronyd

**Found by** the tester of the standby, and the tester of outside software.

**How it showed.** With `cmdport 0`, and both run as root, each stall of chronyd of 0.7 s was reported as `silent` or `bad_reply`.

**Cause.** Both bound the same path for their replies, and each deleted whatever had that name.

**Fix.** The name has the process's id. So has the one for a ptp4l in another network namespace.

**Cost.** A process that is killed in the middle of a question leaves an empty socket file behind.

**Test.** `test_two_processes_ask_chronyds_socket_from_paths_of_their_own` in tests/daemon/utc/test_chronyd.py.
