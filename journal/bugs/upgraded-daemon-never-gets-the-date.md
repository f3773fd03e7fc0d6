# After a host's upgrade, a failed save can still replace the acknowledged record

Found by the tester of the operator's tools, on the programs that order records by their dates.

## How it showed

The guest was upgraded first. With the daemon down three saves failed, and left version 4 on the guest's disk. That disk went back to an earlier backup, and version 2 was acknowledged by a daemon of 0.4.0. The host was then upgraded, and both new programs ran together for 2 s. Then the guest's disk came back with version 4. `show` gave that older record in place of the acknowledged one, in 4 runs of 4. If the daemon was new all along, it gave the acknowledged values, as version 5.

## Cause

A daemon of 0.4.0 stores a record without its date, so that only its version ranks it. The agent goes on offering the dated record to the new daemon. But equality ignores the date, so `Ledger::lacks` and `HostReplica::news_in` see no news, and `LocalStore::write` would not rewrite the row. The host's copy stays undated until the next save, which comes only when a value moves.

## Fix

A date for an undated record is news, on either disk and in either mailbox.

A record that an agent of 0.4.0 drafted has no date anywhere, and is still ranked by its version. Ranking it below every dated one would lose the saves that are acknowledged after a downgrade.

The test is in tests/storage/store/dates_test.cpp.
