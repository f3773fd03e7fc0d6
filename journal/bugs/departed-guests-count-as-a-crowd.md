# The regions of guests that had left slowed those that ran

**Found by** the tester of the exchange.

**How it showed.** After 2,000 process guests had started and stopped under fresh names, 24 guests on the idle host needed up to 6.8 s to be SYNCED, and 5 s after a pause.

**Cause.** The daemon announced the number of regions as the number of guests. Each agent rests for that many times what it has spun.

**Fix.** The daemon counts the guests that have booked a round in the last 3 s. Silent ones can bring the count only up to 488, the places in one tick. The tester's load then needed 1.5 s.
Not counting them at all lost: a paused guest is silent too, and a host of them would then return with no restraint until the daemon's next look. Leaving out just those that stopped cleanly would miss killed containers and unused regions.

**Test.** The tests of `Crowd`, in tests/daemon/crowd_test.cpp.

**Cost.** More than 488 guests that boot or resume together are taken for 488 until they have booked.

**Left.** Such regions still keep their ports [until those run out](departed-guests-use-up-the-ports.md), and [slow the rounds of an own oscillator](own-oscillator-is-wrong-for-longer.md).
