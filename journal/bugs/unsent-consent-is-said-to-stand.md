# `cotime new-epoch` exits 3 for a consent that no agent has read

**Found by** the tester of [the quicker stop](command-holds-up-the-agents-stop.md), from the code. The bug is older than that fix.

**Promise.** Exit code 3 means that the consent stands.

**How it showed.** The command ran in a guest while its agent got `SIGTERM`. Once in 339 tries it exited 3 with "No such file or directory; the consent was sent", and the next agent began no epoch.
In a stream of commands across many stops, 49 of 2,398 exited 3 though the agent had not read their request.

**Cause.** The command [asks for the status first](refused-consent-takes-effect.md), and took any silence after that for a consent that was on its way. But the agent may end between the two requests, or with the second still in its queue.

**Fix.** The control client tells when a request is sure to be unread: it could not connect, could not send, or the connection was reset, which a local socket is only if its peer closes with something unread. The command then exits 2.
In the same stream, none of 2,267 exited 3. If an agent is killed after it has read the request, nobody can tell; that stays exit code 3, and the message says to run the command again.

**Test.** `test_no_consent_stands_if_the_agent_stops_before_it_has_read_one`, in tests/agent/test_epochs.py.
