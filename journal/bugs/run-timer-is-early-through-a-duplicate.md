# Under `cotime run`, a timerfd is early for a read that the library does not see

**Found by** the second tester of the clients.

**How it shows.** A timer is read a few times by `read`, and from then on in another way. Its expiries then come up to 300 µs early.

**Cause.** The first reads have made the kernel's timer [an early bell](../replaced-calls.md).

**What is fixed.** A timerfd gets an identity as it is created, and each duplicate takes that over. Reads, settings and questions go by the identity, so it does not matter when a duplicate was made, or whether the first number is still open.
`read`, `readv` and `preadv2` share one path, also through `syscall` and with a count that is split among several parts.
The table of numbers costs 128 kB in a program that locks its memory. Two timers' numbers that are a multiple of 16,381 apart share a slot, and the earlier is then followed only if the timer was set under it.

The first form of that [let a child of `vfork` change its parent's table](run-vforked-child-loses-a-timer.md).

Once the test asserted the limit of 300 µs, it showed something worse. A plain `read` after unseen ones counted their expiries again, which put a program 180 ms ahead of its timer.
The kernel's count shows how many were taken, and they are now left out, as another process's already were. That is not done while a second thread is in a read of the timer, since it may hold them.

**What is open.** Reads in which no code of ours runs or knows the timer: `io_uring`, a program's own system call instruction, and a descriptor that has come through a socket or an `exec`.

| one rule for every reader | why not |
|---|---|
| A bell that rings only once | Such a reader would block for good |
| A bell on the tick itself | The kernel wakes a thread tens of microseconds late, so no timerfd would be on time |
| Ring early only while the thread is in one of our waits | `poll` must return before the tick for `read` to be on time, and cannot know who will read |
| Mark the open file by `F_SETSIG`, and keep no table | There are 64 marks for all processes, so a timer that is sent would pass for one of the receiver's own |

None of those was built. A timer that is never given to one of the three calls has no early bell.

**Test.** Six cases of `test_timers`: `read_through_a_duplicate`, `read_through_an_older_duplicate`, `duplicated_before_it_is_set`, `outlives_its_numbers`, `read_by_readv` and `read_by_preadv2`.
`test_a_timer_that_is_read_unseen_is_not_early` holds the rest to 300 µs, and is expected to fail within that. tests/library/run/timer_test.cpp checks the count.
