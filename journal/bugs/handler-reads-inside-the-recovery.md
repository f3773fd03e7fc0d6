# A signal handler that reads the clock dies while the library mends a cut

**Found by** the tester of the fixes to the library.

**How it showed.** A program read the clock in threads and in signal handlers, and a clock file was cut short. It died of SIGBUS in 19 runs of 20 if every thread's seccomp filter failed `mmap`, in 1 of 20 if half did, and in none with no filter.

**Cause.** The library's handler for SIGBUS blocked no other signal. So one of the program's handlers could run inside it, with SIGBUS blocked, and touch the lost page. The kernel kills for that.
With no filter, the window is open once, until the zeros are mapped. With one, every read opens it again. 0.4.0 has the short window too.

**Fix.** The handler blocks every signal but those of a thread's own faults. `SIGSYS` is one, so a filter that traps `mmap` still works. Before it passes a fault on, it sets the mask that the program's own handler asked for.
A program with two such threads then died in no run of 20, against all 20 before.

| option | outcome |
|---|---|
| Leave SIGBUS unblocked, by `SA_NODEFER` | Not built. The handlers would nest three deep on an alternate stack that was sized for one, and passing a fault on would still need a change of mask |

**Cost.** Passing a fault on to the program's handler now calls `rt_sigprocmask`.

**Elsewhere.** The handlers of the agent's timer and of its wake-up touch no mapped file. A wait blocks signals, but never those of faults. The wait for a loan blocks all, but only inside `ppoll`, where no handler runs.

**Tests.** `Sandbox.ASignalHandlerThatReadsDuringTheRecoveryFromACutLives`, and `test_a_programs_own_handler_for_sigbus_keeps_its_mask_and_flags` for the mask.
