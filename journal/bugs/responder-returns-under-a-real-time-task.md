# A responder returns to the core on which a real-time task starved it

**Found by** the hunter of flaky tests.

**How it showed.** The daemon had two cores. A real-time task filled one, and a niced loop ran on the other. After 0.8 s a responder was under the task in 8 runs of 12. Without the loop it was in none of 25.

**Cause.** The daemon's main thread is what moves a starved responder, and it may use all of the daemon's cores. The kernel sees no ordinary load on the filled core, and wakes that thread there too. Both then wait for the kernel's throttle. The other responders serve meanwhile.

**Tried, and taken back.** The first guess was that the balancer put a responder back after its move. So a roaming responder was kept off the cores on which it had starved. The test then failed 8 times in 20, where it had failed 6 times.
A trace of each thread's core showed why. In 30 runs without the change and 30 with it, a responder was under the task at the end in 5 and in 15. In each of those the main thread had been there too, and in the 37 runs in which it never was, no responder stayed.

**Fix.** The main thread's mask is how the daemon learns which cores the operator allows, so nobody may move it by that. But the kernel itself moves a real-time thread away from a higher one.
So a responder lends the main thread priority 1 while it is overdue (host/loan.h). A daemon that may take no priority is as it was.

**The test was wrong too.** With the fix it still failed 3 runs of 6. A trace showed responders that stayed on the filled core for over a second while the main thread ran well, so they must have been getting turns.
We think that the fair server of Linux 6.12 was still serving that core, after the test before had filled it. The test asked on which core a responder was at one moment. It now asks how long any went without a turn, over 2 s.

| longest wait for a turn, s | beside an idle core | beside a busy one |
|---|---|---|
| 0.5.0, 10 runs | 0.23 to 0.48 | 0.23 to 0.49 in eight, and 0.94 in two |
| with the loan, 12 runs | 0.23 to 0.49 | 0.22 to 0.54 |

**Test.** `test_no_responder_is_trapped_under_a_task_that_never_yields`, in tests/agent/test_scheduling.py, and tests/daemon/loan_test.cpp.
