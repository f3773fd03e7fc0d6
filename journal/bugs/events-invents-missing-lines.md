# `events --since` said that lines were missing which it had not read

**Found by** the tester of stored data.

**How it showed.** From within the sixth of 26 dropouts, that line was "after 5 that are not in the log".

**Cause.** The log is read from its end, and only as far as needed. Gaps were counted as if that were all.

**Fix.** If a line that is asked about follows a gap, the whole log is read. Wrong stretches had that rule already.

**Tests.** `HostHistoryTest.LinesThatWereNotReadAreNotMissing`.
