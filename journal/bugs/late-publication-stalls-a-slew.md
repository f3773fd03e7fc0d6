# A clock ran 104 µs short of half speed

**Found by** the soak of the live tests, once in 54 boots on two full cores.

**How it showed.** Over one stretch of a boot, a reader's clock gained 104 µs less than half speed allows. It was never reproduced.

**Cause.** Probably a late publication, which readers wait out. Each dropped attempt doubled the lateness that the next might have, so six failures in a row allowed 128 µs.

**Fix.** For an entry that slows the clock, the allowance doubles only at every eighth failure once it is 8 µs. A very slow machine still publishes in the end. That this was the cause is not confirmed.

**Tests.** tests/clock/allowance_test.cpp checks the rule. No test shows the stall itself.
