# A program that drops root under a container's filter never follows a new page

**Found by** the tester of the clients and connectors.

**How it showed.** A program ran under a seccomp filter that allows sockets, as a container's does. It opened the clock as root, and then became `nobody`. After the page was deleted, its handle was still in unbounded HOLDOVER 6 s later, while a fresh handle in the same process was SYNCED. With no filter, or with root dropped before opening, it followed at once.

**Cause.** As root, `Tracker::open` reaches the region by its path, and returns before it notes the thread's filters. `filters_` stays 0. The later read needs the agent's loan, but takes the container's filter for one that came after the opening, and so never asks.

**Open.** Note the filters at every opening. Where there are some, try the agent's socket once during the opening, or say in the manual that a filter from before the opening must allow it.

**Test.** `test_a_program_that_drops_root_under_a_containers_filter_follows_a_new_page`, in tests/clock/test_hampered_readers.py.
