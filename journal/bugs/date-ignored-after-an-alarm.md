# A guest that was paused under an alarm ignored its marker's date

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** The counter was 3 s ahead at a dated marker, 2 s after an alarm had ended. The clock leapt 2.97 s, and SYNCED took 5.97 s.

**Cause.** An alarm cleared the tie, and a date is of no use without one.

**Fix.** An alarm keeps the tie. For a reference that can step back, it is loosened by 1 s, the largest step within one timescale. SYNCED now takes 0.12 s.

**Test.** `Terms.KeepOrderThroughAlarms`, in tests/clock/page/terms_test.cpp, which makes jumps under dated markers between alarms.
