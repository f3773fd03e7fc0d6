# Under `cotime run`, a tight timerfd loop leaves little to the threads below it

**Found by** the tester of the rebuilt `cotime run`.

**How it shows.** A real-time loop on a 200 µs timerfd works for 160 µs. The thread below it gets 10% of the core with no `cotime run`, and 8 to 10% if the loop sleeps instead.
Beside the timer it got 0.3 to 0.6% in five runs. One earlier run gave 3.8%, which we wrongly took for a cure.

**Cause.** The loop [no longer spins](run-fast-thread-starves-others.md). But each read makes about ten system calls, of which three ask or set the kernel's timer. We believe that those take the 20 µs, and have not measured them apart.

**Open.** Left to try: a loop that does not spin could leave the kernel's timer running, and set it again only when it has drifted.

**Test.** `test_a_timer_with_little_to_spare_is_not_set_again_at_each_read`, in tests/run/test_open_bugs.py, is expected to fail. It counts the settings, and not the CPU.
