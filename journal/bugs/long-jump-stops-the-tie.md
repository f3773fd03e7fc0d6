# After a marked jump of over 100 s in an outage, the next marker puts the clock 1% ahead

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** With the daemon down, a guest's counter moved 200 s forward under a marker. Another marker 8 s later put the clock 78 ms ahead, where the manual allows 0.1%, or 8 ms. After a jump of 50 s it was 4 ms.

**Cause.** `tie` in src/clock/page/terms.cpp carries the tie along only for 100 s after `checked_at`. That is a value of the counter from before the jump.
By the code, a jump back has the opposite effect, and lifts the cap of 100 ms. That was not run.

**Fix.** The limit of 100 s is gone. The tie is carried along for as long as it stays within 100 ms of the estimate, which no jump changes. `Leads.AreAThousandthOfTheOutageWhateverTheCounterJumpedBy` tries both directions.

**Test.** `test_a_marker_in_an_outage_leads_by_a_thousandth_of_it` in tests/clock/page/test_faults_together.py.
