# Under `cotime run`, a tight timerfd loop left little to the threads below it

**Found by** the tester of the rebuilt `cotime run`.

**How it showed.** A real-time loop on a 200 µs timerfd worked for 160 µs. The thread below it got 8 to 10% of the core with no `cotime run`, and 0.3 to 0.6% with it.

**Cause.** Each read set the kernel's timer again, which in a VM costs an exit.

**Fix.** A loop that does not spin leaves the timer running until it has drifted by 5 µs. In three runs the thread below got 0.8, 4.6 and 5.6%, against 8.4% alone.
We first judged the drift by when we had set the timer. Where a setting is slow, that is too vague, and it was set each time again. The kernel's own answer is narrower.

**Test.** `ATightLoopSetsTheKernelsTimerOnlyAsItDrifts`, in tests/library/run/timer_test.cpp, allows two settings in 100 reads. It counts them on scripted time, since a share of the CPU would measure the machine.
