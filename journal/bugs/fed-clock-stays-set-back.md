# A fed system clock that is set back stays wrong for as long

**Found by** the tester of the time sources, as a lead.

**How it shows.** Another program, such as `date -s`, sets a fed guest's system clock. cotime's own UTC stays right. These are one run each of the real chronyd, on a stand-in kernel:

| set back by | 10 ms | 1 s | 5 s | 9 s | 15 s | -5 s |
|---|---|---|---|---|---|---|
| over 10 µs off for | 0.20 s | 1.16 s | 5.17 s | 9.17 s | 0.08 s | 0.19 s |

Neither a pause nor a step of the host does this. The first leaves the clock behind without setting it back, and chronyd makes the second itself.

**Cause.** chronyd uses samples only when it polls, and its timers are times of the clock that was set. So its next poll comes when that clock has caught up.
It moves them for a jump that it detects, but `JUMP_DETECT_THRESHOLD` in its sched.c is a fixed 10 s, of whole seconds.

**Why no fix is possible here.** cotime never sets a system clock, so only chronyd can mend it. All that the agent may do to chronyd is send samples, which it goes on doing, and none runs a timer.
No setting of chronyd's changes the threshold, and a shorter poll is late by just as much.

**Test.** `test_a_system_clock_that_is_set_back_is_right_again_within_3_s`, in tests/utc/test_chrony_in_vm.py, is expected to fail. Its control is a step of 20 s.
