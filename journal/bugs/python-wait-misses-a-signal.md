# With a second thread, a signal sometimes does not end Python's wait

**Found by** the tester of the clients. **Open.**

**How it shows.** In a program with one idle thread, 22 of 7,648 signals to the process left the main thread's wait running, and their Python handler did not run. With no other thread, none of 11,433 did.

**Cause.** A wait sleeps in slices, and blocks signals between them, so that one which comes then still ends the next slice. But the kernel gives a signal for the process to any thread that does not block it.
Python's handler there only notes the signal for the main thread, which is inside the library. A C program's thread loses its `-EINTR` in the same way, though its handler does run.

**Options,** none of them built yet:

| option | trouble |
|---|---|
| Do not block signals between slices | One that is handled there leaves no trace, so a program with one thread would lose signals too |
| Return to Python every 50 ms, and call `PyErr_CheckSignals` | The handler would run. But that call does not say whether it ran one, so a handler that only sets a flag would still not end the wait |
| Sleep on Python's wake-up descriptor as well | It is exact, and the likeliest cure. It needs a call that gives the library a descriptor, and the bytes must be passed on to asyncio's own |

**Test.** `test_every_signal_ends_the_wait`, in tests/python/test_signals.py. It is expected to fail with a second thread, but the bug is a race.
