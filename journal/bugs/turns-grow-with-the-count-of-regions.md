# The daemon's turns held a controller for longer the more regions there were

**Found by** the tester of crowds, beside loops of 1 kHz and 80%.

**How it showed.** The slowest 1% of turns held a loop for 45 µs with 12 regions, and for 813 µs with 3,012.

**Cause.** A responder that answers a call outranks the controller. It could first do the tick's work, and always read every guest's booking, with no look at the turn's end.

**Fix.** With over 256 guests, such a turn only checks the reference and answers. The rest waits for its next turn, which begins when the core falls free. [Regions that nobody has](departed-guests-starve-those-beside-controllers.md) are no longer visited at all.

We first drew the line at 64. With 96 guests beside loops of 80%, about twice as many translations then lapsed, since the ticks' work came later.

**Result.** The tester's script has 42 µs with 3,012 regions, against 44 µs with 12. Its regions are idle, so that shows the second fix. The first was not measured with thousands of running guests, and has no test of its own.

**Test.** The cases of `Departures` in tests/daemon/region_folder_test.cpp.
