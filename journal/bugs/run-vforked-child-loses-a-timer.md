# Under `cotime run`, a child of `vfork` could make its parent's timer early

**Found by** the tester of the fix of [duplicates](run-timer-is-early-through-a-duplicate.md), which caused it. No release had it.

**How it showed.** The child put a pipe under the number of its parent's timer, from a number that had once been a timerfd's. Then 963 of the parent's 1,000 expiries came early, by about 230 µs.

**Cause.** Such a child has descriptors of its own, but its parent's memory. So the parent's timer was taken for closed, and its early bell was left to ring.

**Fix.** Only the process that owns the table notes a duplicate. A forked child owns its copy, and so does any process that creates a timer.

**Test.** `test_timers[replaced_in_a_vforked_child]`.
