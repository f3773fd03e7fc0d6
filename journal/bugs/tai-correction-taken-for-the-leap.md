# A correction of the TAI offset was taken for the leap second

**Found by** the tester of the connectors.

**How it showed.** While a leap second was announced, the kernel's TAI offset was corrected from 36 to 37. About 20,000 translations were then 998 ms outside their bound, and would have been until midnight.

**Cause.** Any change of the offset by the announced second counted as the leap.

**Fix.** It counts only if midnight has come, both by this look and by the last look carried forward. Anything else is a step of TAI, which is always a safe reading of it.

We first asked only this look. But in the last second of the day a correction gives just the values that the repeated second gives, so the real leap would then have come unannounced.

**Test.** `Leap.IsNotMistakenForACorrectionOfTheTaiOffsetBeforeIt`, in tests/daemon/utc/calendar_test.cpp.
