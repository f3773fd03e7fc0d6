# A test's forked child hung under AddressSanitizer

**Found by** a run of `.ci/run` on a fresh clone.

**How it showed.** `Alone.AThreadMayBeCancelledAtAnyMomentOfOpening` hung until its limit of 900 s. A debugger showed the child waiting for a lock of the sanitizer's allocator that none of its threads held.

**Cause.** The fault is in the tests. They fork just after starting an agent's lender thread, which allocates as it starts. The C library guards its allocator across a fork, but this sanitizer does not.

**Fix.** Every GoogleTest program forks through `quiet_fork`, which waits until all other threads are asleep, and gives the child two minutes to live.
Forking before any thread starts, or executing a new program, would not do: these children use the fixture's live agent.

**Test.** The test itself. The hang was seen once, and we could not bring it on at will.
