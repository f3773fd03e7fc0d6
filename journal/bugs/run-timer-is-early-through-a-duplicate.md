# Under `cotime run`, a timerfd is early for a read that the library does not see

**Found by** the second tester of the clients.

**How it shows.** A timer is read a few times by `read`, and from then on in another way. Its expiries then come up to 300 µs early.

**Cause.** The first reads have made the kernel's timer [an early bell](../replaced-calls.md).

**What is fixed.** The library follows a timer's last duplicate, from `dup` or `fcntl`, which is the case that was found. It replaces `readv` too.

**What is open.** `io_uring` and a process that is sent the descriptor, where no code of ours runs. Also `preadv2` and any duplicate but the last, which could be followed and are not.
A bell that rang only once would leave such a reader blocked for good, which is worse. A timer that is never given to `read` is never early.

**Test.** `test_timers[read_through_a_duplicate]`. `test_a_timer_that_is_read_unseen_is_not_early` is expected to fail.
