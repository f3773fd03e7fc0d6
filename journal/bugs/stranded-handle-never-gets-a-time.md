# A handle that was stranded before the clock was set never got a time

**Found by** CI's random faults, on seed 3976095854.

**How it showed.** After a power cut the daemon was killed before any clock was set, and the regions were remounted. A handle that could not follow stayed UNSYNCED, while the others of its guest had a time.

**Cause.** The agent raised that handle's ended ceiling, as it does any other. But a reader took a time from a ceiling alone only if the page was destroyed, and this page was whole and unset.

**Fix.** It does so for any lost page that has no time, and the agent raises that ceiling before it sets the new clock. With that alone, the handle moved in steps though `disruptions` had not changed since it had a time, so the loss now counts from its first time.
Release 0.6.0 has the bug too, and a test that asked for it. The handle still [lags the others](stranded-handle-stands.md).

**Test.** `Loss.AHandleThatCannotLeaveAnUnsetPageIsGivenATimeNoLaterThanTheOthers`.
