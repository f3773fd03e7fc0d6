# A test failed when a thread ended while it listed them

**Found by** CI, in `test_no_responder_stays_under_a_task_that_never_yields`.

**Cause.** The test listed the daemon's threads in /proc and then read each one's file. Both programs do their disk work on threads that last a moment, and one ended in between. Six other places in the tests walked the threads in the same way.

**Fix.** `of_each_thread` in tests/support/rig.py leaves out a thread that has gone. No assertion or limit changed.
