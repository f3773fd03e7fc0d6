# After a step back, a bridge gives no bound for the length of the step

**Found by** the tester of the clients.

**How it shows.** A program starts at boot, and chronyd then sets the clock back by an hour. Its bridge gives no bound for that hour, though the clock never showed most of those times before. A new bridge does.

**Cause.** Between two calls the clock may have been set several times, and have shown any earlier time. So the doubt has no lower end.

**Why it is open.** Two cures were weighed, and not built: a lower end at the guest's boot, and an end after 1,024 pairs. Each would give a false bound to a stamp that has none today, as in [the case of a step forward](bridge-cannot-see-between-steps.md). A missing bound is the lesser harm.

**Test.** `Bridged.TimesFromBeforeItsFirstPairHaveABoundAfterAStepBack` in tests/clock/bridge_test.cpp, expected to fail.
