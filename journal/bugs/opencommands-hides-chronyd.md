# A chronyd with `opencommands` was `bad_reply` for good

**Found by** the tester of outside software.

**How it showed.** From 4.7 on, chrony can close its port to single commands. The doctor advised a restart, which could not help.

**Cause.** The status for an unauthorized command counted as a bad reply, and only an unreachable port led to chronyd's socket.

**Fix.** That status counts as an unreachable port.

**Test.** `ChronydsRefusal.CountsAsAClosedPort` in tests/daemon/utc/chronyd_dialogue_test.cpp.
