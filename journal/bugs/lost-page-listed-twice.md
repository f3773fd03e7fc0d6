# A dropout was listed twice after an upgrade of the daemon from 0.3.0

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** 0.3.0 logged a lost page as `unseen`. The new daemon logged it again as `lost_page`.

**Cause.** An ended incident that was told differently counted as another one.

**Fix.** One with the same number and length takes the place of an `unseen` one.

**Test.** `IncidentWatchTest.ACauseThatAnOlderDaemonHadNoNameForIsNamedInItsPlace`.
