# A program that drops root under a container's filter never follows a new page

**Found by** the tester of the clients and connectors.

**How it showed.** A program ran under a seccomp filter that allows sockets, as a container's does. It opened the clock as root, and then became `nobody`. After the page was deleted, its handle was still in unbounded HOLDOVER 6 s later, while a fresh handle in the same process was SYNCED. With no filter, or with root dropped before opening, it followed at once.

**Cause.** As root, `Tracker::open` reaches the region by its path, and returns before it notes the thread's filters. `filters_` stays 0. The later read needs the agent's loan, but takes the container's filter for one that came after the opening, and so never asks.

**Fix.** A read that is refused the region for want of permission asks the agent if its thread has only the filters that the program was started with. The manual already requires a sandbox to allow Unix sockets.

We did not extend that to a filter that the program set itself before opening, nor try the socket at every opening. Either would kill a program that runs well today, where this bug only leaves it in HOLDOVER. Such a program must drop root before it opens the clock.
The test first set its filter in `main`. It now sets it and then starts the program, as a container does.

**Test.** `test_a_program_that_drops_root_under_a_containers_filter_follows_a_new_page`, in tests/clock/test_hampered_readers.py.
