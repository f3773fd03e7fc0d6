# One request to the metrics port takes memory without limit

**Found by** the tester of the guards.

**How it showed.** An endless chunk header took the daemon from 9 to 521 MiB in 1.2 s. The unit's OOM score would have had the kernel kill the VMs first.

**Cause.** The connection's buffer had no maximum, and the parser keeps a chunk header until it ends.

**Fix.** Nothing after the header is read. The limit is on the buffer itself: the parser's own does not count the fields that it has already taken, so it passes a header that comes a field at a time. The daemon now stays at 9 MiB.

**Test.** `test_no_part_of_a_request_is_taken_without_limit` and `test_nor_are_fields_that_come_one_at_a_time`, in tests/monitor/test_metrics_port.py.
