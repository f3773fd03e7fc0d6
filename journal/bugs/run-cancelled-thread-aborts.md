# A thread that ended within a replaced call aborted the program

**Found by** the tester of the rebuilt `cotime run`.

**How it showed.** An asynchronous cancellation of a loop, or `pthread_exit` from a handler within `syscall()`, gave SIGABRT.

**Cause.** The unwinding met C++ frames that may not throw.

**Fix.** The library's personality routine lets a forced unwinding pass, as C does. Building our own files with no exceptions would have left libcotime's.
The first test was in C++, and died of its own frames in 3 runs of 150.

**Test.** `test_a_thread_may_be_cancelled_anywhere_in_a_replaced_call`, in tests/library/run/test_other_calls.py.
