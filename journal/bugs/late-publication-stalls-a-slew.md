# A clock ran 104 µs short of half speed

**Found by** the soak of the live tests, once in 54 boots on two full cores.

**How it showed.** Over one stretch of a boot, a reader's clock gained 104 µs less than half speed allows. It was never reproduced.

**Cause.** Probably a late publication, which readers wait out. Each dropped attempt doubled the lateness that the next might have, so six failures in a row allowed 128 µs.

**Fix.** For an entry that slows the clock, the allowance doubles only at every eighth failure once it is 8 µs. A very slow machine still publishes in the end.

**Tests.** tests/clock/page/allowance_test.cpp checks the rule, and makes seven attempts 100 µs late each. Without the fix the last is published, and the clock stands until it has made up 50 µs. With it nothing is lost.
So the mechanism is real, and has the size that was seen. But the one run that showed it left no trace, and the checker's message did not tell a lag from a step. It was more likely [the checker's own fault](judge-takes-a-catch-up-for-a-step.md).
