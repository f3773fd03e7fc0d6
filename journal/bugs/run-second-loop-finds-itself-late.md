# Under `cotime run`, a second loop finds itself late

**Found by** the developer who rebuilt `cotime run`, as a remainder of that work.

**How it shows.** It fires on its ticks, but its own clock shows it up to a period past its deadlines.

**Cause.** All threads have [one clock](../one-clock-for-a-run.md).

**Open.** Take two loops of one period, whose deadlines are d apart. On the schedule they fire at the same moment, and one clock has one value then. So one is late by d, or the other is early.
A clock for each thread hid that, and made time go back between them.

A timed wait or one-shot timer that counts from such a loop's deadline therefore ends too soon after its tick. We gave those the loop's delay, as its sleeps get, and took that out again.
Nothing in a deadline says what it counts from: a tester's time-out of 2 ms from now lasted 32, and a wait until just before the next deadline made its loop skip every other one.

A loop that this lateness makes skip its deadlines steps the clock until it is punctual. A faster loop then has a tick twice for each of its periods in that step. The only other choice leaves the first off the schedule.

**Two checks that once passed.** Neither can pass again without a worse bug.

- 0.6.0 let each of three loops find itself within 40 µs, by giving each thread a clock. With one clock that needs deadlines that lie on the loops' ticks after one common step. tests/library/run/loop_test.cpp asks for it in that case, and otherwise for exactly the distance from the deadline to the next tick.
- A pulse that a semaphore or a one-shot timer ends kept its width while those waits got the delay. Take a 10 ms loop with a delay of 6 ms, which waits until 8 ms after its deadline. As a pulse, that must end 14 ms after the deadline. As a wait for input until shortly before the next deadline, it must end at 8. The calls are the same, and only the second is the kernel's contract.

**Test.** Three of tests/library/run/test_stated_limits.py are expected to fail. Each first asserts its limit: lateness under a period, a pulse that ends no sooner than its deadline, and steps of under the slower loop's period in all.
