# A child that was forked during a process's first `cotime_cycle_open` hung in its own

Fixed. It was in 0.7.0.

A program started three threads that each opened a cycle, and forked at once. Within 7 to 124 runs, a child never came back from `cotime_cycle_open`. Its stack was in `__cxa_guard_acquire`, under `Hold::registry()`.

The registry has fork handlers, but its own constructor installed them, at the first use. A fork during that constructor copied the guard of the static variable as taken, by a thread that the child does not have.

The registry is now made as the library loads. Making it in `cotime_open` would only have moved the window, since one thread may open a clock while another forks.

[The test](../../tests/library/api/test_fork.py) holds the opening thread inside `pthread_key_create`, and forks then.
