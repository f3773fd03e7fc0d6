# A marker put the clock ahead by its whole bound

**Found by** the tester of the core, on the programs of 0.4.0. The independent check had found the stall.

**How it showed.** Late in a long outage, a clock that was right to 2 µs stood 2,159 ms ahead after a marker. SYNCED took 4.34 s. A stall of over 1.5 s in the only exchange after a marker did the same at the next marker.

**Cause.** The tie was the near edge of the bound at the last publication, however wide that bound was.

**Fix.** A model that only coasts does not renew the tie. A new model keeps the old tie, carried along, if that is later and its bound does not refute it. Recovery now takes 0.11 s.
A clock that has truly drifted over 100 ms ahead loses order at the marker, as docs/clock-page.md says.

**Test.** `Leads.DoNotGrowWithTheBoundInALongOutage` and `Leads.DoNotGrowWithAStallInTheOnlyExchangeAfterAMarker`, in tests/sync/leads_test.cpp.
