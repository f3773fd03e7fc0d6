# The independent check blames a wait that a pause stopped before its first reading

**Found by** a full run of the tests of 0.8.0, in which only `audit_release` failed.

**How it showed.** A Python `wait_until` spanned a marked pause of 2.2 s. It returned LATE, with a bound of 365 ns and one more disruption than the reading before the call. The checker wanted UNTRUSTED.

**Cause.** The checker's, as inferred from the code: the records of that run were not kept. A wait counts disruptions from its own first reading, and keeps that count through every later step, in C and in Python. So it can give that answer only if the first reading came after the recovery.
The checker allowed that only for a thread that was held up before the recorder's stamp. But the stamp comes before the call, and the Python binding gives up the interpreter between the two, which wakes another thread and invites the scheduler to switch. A pause that lands there, and a thread that gets its core after the agent's one round at a stated rate, give just that record. The answer is true: the clock was trusted, and the deadline had passed.

**Fix.** The recorder cannot see on which side of the first reading a pause fell. So the checker accepts LATE with a bound from a call that a pause stopped. It still blames ON_TIME, a verdict with no bound, and a wait that only a marker met.
That leaves one case unjudged, a wait that is asleep when the pause comes and is held up until the recovery. A test now makes that case on purpose, where the check met it only by luck.

**Cost.** None to the product.

**Tests.** `test_a_wait_that_a_pause_has_stopped_as_it_began_may_be_late` in tests/audit/test_excuses.py has the record, and five neighbours that must still be caught. tests/library/python/test_pauses.py has the sleeping wait.
