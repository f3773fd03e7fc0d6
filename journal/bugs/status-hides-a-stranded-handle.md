# `status` and the metrics show a faultless guest while an application is left on a lost page

**Found by** the tester of the operator's tools.

**How it showed.** `clock` was moved, or its folder was lost while a container kept the old one. 65 s later the application still had no bound, but the guest was SYNCED, with a margin of 30 s and a widest bound of 57 ns. `audit` and `doctor` knew.

**Cause.** The agent knows that a handle may be on a lost page, but counted that towards the widest bound only before its first SYNCED.

**Fix.** The widest bound is now open for as long as one may be, and for its usual minute after. So it is open too where the agent merely cannot rule one out.

**What is open.** The status, the margin and the time outside SYNCED are still those of a new application, so no alert lasts.
The agent sees only that the old files are still open somewhere, and at times not even that: a handle that nobody reads looks the same as a stranded one.
Calling all such guests HOLDOVER would page for any idle program that outlives a lost page, and would hide a later dropout of those that did follow.

**Left to try.** A series and a warning of their own, for a guest that stays so for minutes.

**Tests.** `TheWidestBoundIsOpenForAsLongAsAHandleMayBeOnALostPage` in tests/guest/statistics_test.cpp. `AGuestWithAHandleOnALostPageIsNotCalledSynced` in tests/monitor/condition_test.cpp is expected to fail.
