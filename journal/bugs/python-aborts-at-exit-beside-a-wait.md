# A Python program can crash at its exit if a daemon thread is in a wait

**Found by** the tester of the library, reading the fix of [a late ON_TIME](python-on-time-after-a-collection.md), which brought it in. Release 0.4.0 does not have it.

**How it shows.** A daemon thread loops on `Cycle.wait`, `Cycle.back_up` or `Clock.wait_until`, and the main thread ends.
With `python3 -X dev` and a period of 1 ms, 120 runs of 120 aborted with "Python memory allocator called without holding the GIL". A thread that only reads and sleeps never did.
With no flag and a period of 10 ms it is rare: Python 3.12 died of `SIGSEGV` in 1 run of 200, and 3.11 printed "Fatal Python error" in at least 2 of 300.

**Cause.** When the interpreter is finalizing, `PyEval_RestoreThread` ends any other thread with `pthread_exit`, which unwinds the C++ frames.
The wait now has a `Verdict` on its stack. Its destructor frees two tuples without the interpreter's lock, beside the main thread or after the interpreter has gone.

**Fix.** `unlocked` catches that unwinding and leaves the thread asleep, as Python 3.14 itself does. That also covers the buffers which the `*_into` methods borrow.

**Test.** `test_a_program_may_end_while_a_daemon_thread_waits`, in tests/library/python/test_exit.py.

**One crash since was probably the interpreter's.** In a full run of the tests, that program died once of `SIGBUS`, with Python 3.11.2 and `Cycle.wait`. It did not come again in 6,735 runs on crowded cores.
We then made a program with no cotime in it crash in the same place. Its daemon thread was waiting for the interpreter as that began to finalize, and a preloaded library held the main thread up for 300 µs after it unlocked a mutex.
Python 3.11.2 died in 27 runs of 80, and 3.11.7 in none of 60. That was by `SIGSEGV`, and we have no core file of the first crash, so the two are not proved to be one.
The test now keeps its thread asleep in the kernel until the interpreter is finalizing, and wakes it then.
