# A small step or slew while the daemon is down leaves UTC SYNCED and wrong for good

**Found by** the tester of the library, on the fix of [UTC while the daemon is down](utc-wrong-while-the-daemon-is-down.md).
The manual says that a step or a broken limit misleads "for 20 ms at most, whether or not the daemon runs".

**How it shows.** The limit is 1 ppm, and the daemon is down for 10 s. Early in that, the host's clock steps by 10 µs, or slews at 20 ppm for 0.5 s.
Once a daemon is back, about 590 of the outage's 1,000 readings translate outside their bound, in 2 runs of 2 for each. About 50 of those are SYNCED: 9 µs wrong with a bound of 0.3 µs.
With neither none is wrong, and with a step of 1 ms all are unbounded.

**Cause.** `spans_outage` checks only that the next daemon's first look lies within what the limit allows at the *end* of the outage, which is 15 µs after 10 s.
It then gives every reading the bound for its own age, which is far narrower near the start. Two steps that cancel would pass too, at any size.

**Fix.** `spans_outage` is deleted: a time at which no daemon ran has no bound. The daemon no longer sets the flag that it went by, so libraries of 0.4.0 gain too. The test that asked for such bounds went with it.
A stall of a living daemon had [the same hole](steps-that-cancel-in-a-stall.md).

**Test.** `Declared.ASmallStepInALongOutageLeavesNoWrongBound`, in tests/daemon/utc/steering_test.cpp.
