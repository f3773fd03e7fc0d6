# The doctor's advice on a missing TAI offset was false for linuxptp

**Found by** the tester of the time sources.

**How it showed.** With a grandmaster that is not traceable there was no TAI, and the doctor said that phc2sys sets the offset by itself.

**Cause.** linuxptp does so only if the offset is announced as valid and the time as traceable.

**Fix.** The doctor and the manual name both flags, and a way to set the offset without them.

**Test.** `test_the_advice_on_a_missing_tai_offset_names_what_linuxptp_needs` in tests/daemon/utc/test_source.py.
