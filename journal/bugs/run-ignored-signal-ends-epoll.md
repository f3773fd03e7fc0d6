# Under `cotime run`, an ignored signal made `epoll_wait` fail

**Found by** a tester of the clients. The fix of [a polled timer](run-polled-timer-is-ready-too-soon.md) caused it, and no release had it.

**How it showed.** A program with no handler waited for a timerfd. Of 8,000 `SIGCHLD`s, about 20 ended the wait with `EINTR`.

**Cause.** Signals are blocked between a wait's stages. Linux queues a blocked signal even if it is ignored, and `epoll_pwait` fails as it lets that in. `ppoll` and `pselect` start again unless a handler has run.

**Fix.** The stages of all three `epoll` calls sleep in `ppoll`, on the set's own descriptor.

**Test.** `test_an_ignored_signal_does_not_end_epoll`.
