# An alarm passed for a sign of life of a stopped daemon

**Found by** the tester of long runs, once by chance.

**How it showed.** `status` and `doctor` said that a stopped daemon served, if a region was deleted or the sleep hook ran while they looked.

**Cause.** Any change of the published time counted, and an alarm sets it to 0.

**Fix.** Only a change to a time counts.

**Test.** `IsNotShownByAnAlarm` in tests/monitor/standby_test.cpp.
