# `status` and the metrics show a faultless guest while an application is left on a lost page

**Found by** the tester of the operator's tools.

**How it showed.** `clock` was moved, or its folder was lost while a container kept the old one. 65 s later the application still had no bound, but the guest was SYNCED, with a margin of 30 s and a widest bound of 57 ns. `audit` and `doctor` knew.

**Cause.** The agent knows that a handle may be on a lost page, but counted that towards the widest bound only before its first SYNCED.

**Fix.** The widest bound is now open for as long as one may be, and for its usual minute after. So it is open too where the agent merely cannot rule one out.

**Second fix.** No alert lasted, and `status` had no word of it. Now `cotime_guest_old_page_in_use` is 1 for as long as a handle may be on a lost page, `CotimeGuestOldPageInUse` warns after a minute, and `status` prints a warning.

The status and the margin stay those of the applications that have followed. The agent sees only that the old files are still open somewhere, and a handle that nobody reads looks the same as a stranded one.
Calling all such guests HOLDOVER would page for any idle program that outlives a lost page, and would hide a later dropout of those that did follow.

**Tests.** `TheWidestBoundIsOpenForAsLongAsAHandleMayBeOnALostPage` in tests/agent/statistics_test.cpp, `StatusAndMetricsTellOfAHandleOnALostPageEvenIfTheAgentFallsSilent` in tests/monitor/condition_test.cpp, and a case in monitoring/rules_test.yml.
