# After a recovery, a slow cycle's wait held up its event loop

**Found by** the tester of unchanged programs and the library.

**How it showed.** With a period of 10 s and a system clock 80 ppm fast, the wait took 7 s after `poll`.

**Cause.** The counter decided whether the timer had rung, but the timer runs on another clock.

**Fix.** Where the counter says no, the timer is asked. A wait that a signal ends also makes it ring again, for loops that wait for edges.

**Test.** `CycleInALoop.HoldsUpNoLoopWhoseTimerIsFasterThanTheCounter`, in tests/clock/page/cycle_test.cpp. `GivesANewEdgeAfterASignal` is beside it.
