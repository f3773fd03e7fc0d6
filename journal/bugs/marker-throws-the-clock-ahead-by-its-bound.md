# A marker put the clock ahead by its whole bound

**Found by** the tester of the core, on the programs of 0.4.0. The independent check had found the stall.

**How it showed.** Late in a long outage, a clock that was right to 2 µs stood 2,159 ms ahead after a marker. SYNCED took 4.34 s. A stall of over 1.5 s in the only exchange after a marker did the same at the next marker.

**Cause.** The tie was the near edge of the bound at the last publication, however wide that bound was.

**Fix.** A model that only coasts does not renew the tie. A new model keeps the old tie, carried along, if that is later and its bound does not refute it. Recovery now takes 0.11 s.
That [lost order after a long drift](marker-after-long-drift-loses-order.md). So the tie now follows a bound of up to 600 ms, and recovery from a wider one takes 1.6 s.

**Test.** `Leads.StopGrowingWithTheBoundInALongOutage` and `Leads.DoNotGrowWithAStallInTheOnlyExchangeAfterAMarker`, in tests/servo/sync/leads_test.cpp.
