# A full or read-only disk gave the host an all-clear

**Found by** the tester of stored data.

**How it showed.** While the state disk took no writes, a guest dropped out and left. `events` listed nothing and exited 0, and `audit` said good.

**Cause.** The guests were those with a log or a region. The tool's own look made the remaining ones good, so nothing showed that the disk was behind.

**Fix.** The [roll](../no-news.md#the-roll). A missing region no longer counts as a date for the guest's leaving.
A mere note that the daemon was writing would not do: on a full disk, a slot that is rewritten in place still succeeds.

**Tests.** `visit_on_a_full_disk` and `visit_on_a_failing_disk`, in tests/storage/events/test_all_clear.py.
