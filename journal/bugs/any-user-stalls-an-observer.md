# Any user can stall an observer's read

**Found by** the tester of the [trail](member-reads-below-an-observer.md), which brought it.

**How it shows.** A user with no rights keeps freeing the trail's page with `MADV_REMOVE`, at a low priority on a busy core. A real-time observer with locked memory took 285 page faults in 9,329 reads, and the longest read lasted 22 ms. Otherwise it took none, and 33 µs.
A member touches the trail only after a marker or an alarm.

**Cause.** Whoever can write shared memory can free its pages, and a fault then waits for that caller.

**Open.** No seal or mode allows writing and forbids that. A trail for each user would confine the harm, but every member would have to find them all at a marker. That was not built.
The trail stays, since without it time goes back in plain use, and this takes a hostile user. Admit real-time programs as members.

**Test.** `Order.NobodyCanMakeAnObserversReadTakeAPageFault`, which is expected to fail.
