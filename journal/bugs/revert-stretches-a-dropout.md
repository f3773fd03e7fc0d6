# After a revert, `events` listed one dropout across all the time since the snapshot

**Found by** the tester of the operator's tools, on emulated VMs. **Fixed.**

**How it showed.** A VM was saved, ran SYNCED for 8 s, and was reverted in 0.8 s. `cotime events press` said 9.9 s, and with `--since` it said 0.8 s. If the revert had to wait for the daemon, both said 18.8 s.

**Cause.** The reverted agent dates its dropout from the snapshot, and the command trims such a line by the record. But it read no record unless a period was given, and trimmed only lines with the cause `marker`.

**Fix.** The command always reads the record, and trims every dropout that has a length or still goes on.

The test of drawn moves then found three more of the kind, which are fixed too.

- A revert's line could get the length 0, if it was logged after a later dropout.
- A revert to a snapshot of another boot made the record call up to 2 s bad that it had just proved good.
- A VM that was reverted on its first host made that host's record call its whole stay on a second host bad, and this outranked the second host's proof. A record's word on the time in which its guest was away now gives way to proof.

**What stays.** A host can trim only by its own record. Its line still covers a stay on another host, which an audit over both hosts judges rightly.

**Cost.** `cotime events` with no period reads each guest's record, which is at most 512 KiB.

**Tests.** `NoLineOfARevertCoversTimeThatIsProvedGood` in tests/storage/events/host_history_test.cpp, and `DrawnMoves.*`.
