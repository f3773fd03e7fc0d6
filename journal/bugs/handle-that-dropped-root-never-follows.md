# A program that drops root under a filter never follows a new page

**Found by** the tester of the clients and connectors.

**How it showed.** A program ran under a seccomp filter that allows sockets, as a container's does. It opened the clock as root, and then became `nobody`. After the page was deleted, its handle was still in unbounded HOLDOVER 6 s later, while a fresh handle in the same process was SYNCED. With no filter, or with root dropped before opening, it followed at once.

**Cause.** As root, `Tracker::open` reaches the region by its path, and returns before it notes the thread's filters. `filters_` stays 0. The later read needs the agent's loan, but takes the container's filter for one that came after the opening, and so never asks.

**Fix.** A read that is refused the region for want of permission asks the agent if its thread has only the filters that the program was started with. The manual already requires a sandbox to allow Unix sockets.

**Left open at first** for a filter that the program set itself before opening. Only a descriptor from the agent can give it the new region, and only a socket can carry one.
Take two such programs, whose filters differ only in whether they kill for a socket. A thread cannot read its own filter, so the library must treat them alike. If it ever opens a socket, at the opening or later, it kills the second, which runs well today. If it never does, the first cannot follow.
Trying in a child only moves the question to `clone`. We chose unbounded HOLDOVER over death. Such a program must drop root before it opens the clock.

The first fix changed its test to set the filter before an `exec`, which left this case with none.

**Second fix.** That proof is about a new region, and we had applied it to a new page. A lost page leaves the region as it was, and the handle has it mapped. So a handle that may not ask keeps that mapping, if the region is claimed for the new page.
The proof stands for a region that is replaced, which a VM's device never is.

| option that lost | why |
|---|---|
| Map the region a second time, by `mremap` | A filter may kill for that call too |
| Reach the region through a pointer in every read | Two more loads for every application. Such a handle takes the careful read instead |

**Tests.** `test_a_program_that_drops_root_under_a_containers_filter_follows_a_new_page` and `test_so_does_one_under_its_own_filter`, in tests/clock/page/test_hampered_readers.py. `Confined.SuchAOneFollowsWhileItsRegionStaysAndSeesEveryMarker`.
