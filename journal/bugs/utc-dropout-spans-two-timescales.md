# A UTC dropout lasted 57 years, or never aged, after a change of reference

**Found by** the tester of the clients.

**How it showed.** From `raw` to `tai`, an outage of 1 s was logged as 1,799,482,733 s. The other way, its alert never ended.

**Cause.** Its start was on one timescale, and its end on another. Any step of `tai` went into it too.

**Fix.** The counter notes where the host's boot lies on the reference, and moves its times when that moves. The offsets to UTC would not do, since `tai` steps together with UTC.

**Test.** `test_a_dropout_keeps_its_length_and_ages_when_the_reference_is_changed_or_set` in tests/daemon/utc/test_restarts.py.
