# `events` gave an all-clear while an application was on a lost page

**Found by** the tester of histories.

**How it showed.** None of 2,064 readings was SYNCED, and `audit` said `old_page`. `events` listed nothing and exited 0. It did the same for `unconfirmed` time, in which readings may be wrong.

**Cause.** It had a verdict of its own, in which whatever was only unproved had had no event.

**Fix.** It starts from the parts that `audit` does not call good, and takes away those of which a listed line tells.
A line tells of the unconfirmed time just before its dropout, or most markers would give exit code 3. It does not tell of an old page, which can last for days.

**Tests.** tests/storage/events/verdict_test.cpp. A test in record_test.cpp had asserted the all-clear for unconfirmed time, and now asserts the opposite.
