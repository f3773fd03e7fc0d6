# Under `cotime run`, `epoll_wait` could time out 1 ms late beside a timerfd

**Found by** a tester of the fix of [a polled timer](run-polled-timer-is-ready-too-soon.md).

**How it showed.** In a thread with a periodic timerfd, a time-out of `epoll_wait` or `epoll_pwait` came up to 1 ms later than with no `cotime run`.

**Cause.** That fix cuts a wait into stages. These two calls take whole milliseconds, and what was left for the last stage was rounded up.

**Fix.** Each stage now sleeps in `ppoll` on the set's own descriptor. `epoll_pwait2` would be plainer, but needs Linux 5.11.
The stages of every other call were already in nanoseconds.

**Cost.** Two more system calls in such a wait. Threads that wait so on one set are all woken by an event.

**Test.** `test_epoll_times_out_punctually_beside_a_timer`.
