# Under `cotime run`, a timerfd is early for a read that the library does not see

**Found by** the second tester of the clients.

**How it shows.** A timer is read a few times, and then through another descriptor. Its expiries come up to 300 µs early.

**Test.** `test_a_timer_that_is_read_through_a_duplicate_is_not_early` is expected to fail.
