# Two steps of the system clock that nobody saw hide a second pass

**Found by** the drawn test of all-clears, once it set the clock ahead too. **Open.**

**How it shows.** While no agent runs, the guest's clock is set back, an application reads HOLDOVER, and the clock is set ahead again. The guest's `audit` calls that reading's date good, by the first pass. A host with no daemon is alike.

**What was done.** A writer that sees a step now records it at once, where it could have waited 5 s and died.

**Why it stays.** The kernel keeps only the sum of its steps. So the next agent finds the same after any such pair as after none, and the clock may have shown any date at all.
It must trust the earlier record, or doubt all of it at every restart.

**Test.** tests/events/test_unseen_steps.py is expected to fail.
