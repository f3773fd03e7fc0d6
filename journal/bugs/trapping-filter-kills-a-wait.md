# A seccomp filter that traps killed a wait

**Found by** the tester of the clients.

**How it showed.** A program's filter made calls fail through a `SIGSYS` handler. Its reads lived through an outage of both programs, but its loop on a cycle died of `SIGSYS`.

**Cause.** A wait reads the clock between its slices with all signals but `SIGBUS` blocked. The kernel kills a thread whose own fault raises a blocked signal.

**Fix.** `BlockedSignals` leaves all six signals of that kind open. The agent's threads use it too.

**Test.** `BlockedSignals.LeaveAThreadItsOwnFaults`, in tests/clock/page/wait_test.cpp.
