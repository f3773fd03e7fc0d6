# Unpacking a Python tick set off a garbage collection

**Found by** the fifth tester of the clients. It is what [the first fix](python-on-time-after-a-collection.md) left.

**How it showed.** The manual's loop, `outcome, deadline_ns, missed, woke = cycle.wait()`, kept one record of each tick, on Python 3.11. All 85 collections fell between ON_TIME and the firing.
Of those, 57 took longer than the tolerance of 0.1 ms, and the worst firing was 1.5 ms late. With `tick.outcome` in place of the unpacking, none fell there. Python 3.13 did not show it.

**Cause.** Python unpacks a named tuple through an iterator, which the collector counts. With the result's two tuples alive, that was the highest count of each turn of the loop, so it was always the first to pass the threshold.

**Fix.** The wait makes one spare object beforehand, and frees it as it returns. The iterator then takes the count no higher than it has already been. No collection fell after the verdict on Python 3.10 to 3.13.

A plain tuple needs no iterator, but would lose the fields' names.

**Test.** `test_unpacking_the_result_sets_off_no_garbage_collection`, in tests/library/api/test_verdicts.py.
