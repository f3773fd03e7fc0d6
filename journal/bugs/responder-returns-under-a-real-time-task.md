# A responder returns to the core on which a real-time task starved it

**Found by** the hunter of flaky tests.

**How it showed.** The daemon had two cores. A real-time task filled one, and a niced loop ran on the other. After 0.8 s a responder was under the task in 8 runs of 12. Without the loop it was in none of 25.

**Cause.** The daemon's main thread is what moves a starved responder, and it may use all of the daemon's cores. The kernel sees no ordinary load on the filled core, and wakes that thread there too. Both then wait for the kernel's throttle. The other responders serve meanwhile.

**Tried, and taken back.** The first guess was that the balancer put a responder back after its move. So a roaming responder was kept off the cores on which it had starved. The test then failed 8 times in 20, where it had failed 6 times.
A trace of each thread's core showed why. In 30 runs without the change and 30 with it, a responder was under the task at the end in 5 and in 15. In each of those the main thread had been there too, and in the 37 runs in which it never was, no responder stayed.

**Open.** Another thread would have to move the main one, and keep it away. But its mask is also how the daemon learns which cores the operator allows, so that needs another home first. This was not tried.

**Test.** `test_nor_does_one_return_there_from_a_busy_core`, in tests/guest/test_scheduling.py, may fail.
