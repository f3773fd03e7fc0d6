# A deputy that hangs makes a sound source `silent`

**Found by** the work on [the chain](../source-chain.md), whose aim was that no single fault of cotime's changes the answer.

**How it shows.** The packaged daemon and its standby both ask ptp4l through one deputy. While that is stopped, the source is `silent` and `smp_synch` is 0. A deputy that is killed between a question and its answer does the same for a moment. No claim is false.

**Cause.** Only the deputy may use ptp4l's socket, and it has no watchdog.

**Not tried.** A watchdog would end a long hang, but an answer lasts only 4 s, and a new deputy must first see two Sync messages. The standby could have a deputy of its own, which needs a new unit.

**Test.** `test_a_hung_deputy_does_not_change_the_answer` in tests/daemon/utc/test_grandmaster.py, expected to fail.
