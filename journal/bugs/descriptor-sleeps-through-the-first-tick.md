# A cycle's descriptor slept through the first tick after the clock was set

**Found by** the tester of unchanged programs and the library.

**How it showed.** An 8 s cycle got its second tick first, with `missed` 0.

**Cause.** While the clock was untrusted, the timer was set a whole period ahead.

**Fix.** It rings every 100 ms then, and the wait returns with no tick. That also covers a frozen pause and a move. The agent cannot ring it, since it knows no reader's descriptors.
A second tester found two more cases. A tick between the recovery and the next ring was still passed over, and is now given. And a loop that first answered after the clock was set was held until its first tick.

**Cost.** An event loop on a slow cycle gets more UNTRUSTED results. A first tick within 100 ms of the recovery comes late.

**Test.** `CycleAtBoot.RingsForTheFirstTickAfterTheClockIsSet`, in tests/clock/page/cycle_test.cpp.
