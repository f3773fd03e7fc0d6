# With a second thread, a signal sometimes does not end Python's wait

**Found by** the tester of the clients.

**How it showed.** In a program with one idle thread, 22 of 7,648 signals to the process left the main thread's wait running, and their Python handler did not run. With no other thread, none of 11,433 did.

**Cause.** A wait sleeps in slices, and blocks signals between them, so that one which comes then still ends the next slice. But the kernel gives a signal for the process to any thread that does not block it.
Python's handler there only notes the signal for the main thread, which is inside the library. A C program's thread loses its `-EINTR` in the same way. There the handler does run, and POSIX promises no more.

| option | verdict |
|---|---|
| Do not block signals between slices | One that is handled there leaves no trace, so a program with one thread would lose signals too |
| Return to Python every 50 ms, and call `PyErr_CheckSignals` | The handler would run. But that call does not say whether it ran one, so a handler that only sets a flag would still not end the wait |
| Have the wake-up pipe raise a signal at the main thread, with `O_ASYNC` | It needs a signal and a handler of its own, which a library may not take |
| Leave our pipe installed between waits | Saves the calls after the wake-up. But trio warns when it finds the place taken |
| **Sleep on Python's wake-up descriptor as well** | Chosen. It is exact, and needs no constant |

**Fix.** `cotime_interrupt_on` gives a thread's slices a descriptor to watch. For each wait of the main thread, the binding makes a pipe Python's wake-up descriptor. Afterwards it puts the program's own back, and passes the bytes on, which asyncio needs to run its handlers.
All this happens before the reading that gives the verdict, so ON_TIME stays true.

The first version made a pipe for each wait, and was broken twice within ten minutes: by [a handler that was held up](python-wait-lets-a-signal-into-a-file.md), and by [a fork](childs-signal-ends-a-python-wait.md).

**Cost.** A program that had never started a thread paid nothing, until [a later fix](python-wait-misses-an-early-signal.md). In the others a wait of the main thread makes about ten more system calls, three of them after the deadline, and the program keeps two more descriptors. Python cannot tell us its `warn_on_full_buffer`, so that goes back to its default.

**Test.** tests/library/python/test_signals.py. One test sends 4,000 signals to the process. The other sends one to the second thread itself, and so fails every time without the fix.
