# A guest whose counter was beyond `envelope_max_ppm` did not use its calibration

**Found by** the tester of the core.

**How it showed.** With a counter 60 ppm fast and a setting of 50, a saved asymmetry went unused after a boot, though `started_from` named its record.

**Cause.** A record was refused if its frequency lay outside the declared limit. But that limit is only reported. The proof itself allows 1%.

**Fix.** A record is held against the limit that is in force. So is an earlier agent's report at a restart, which had the same test.

**Test.** `StoredValues.AreUsedThoughTheCounterIsFurtherOffThanWasDeclared`.
