# A system clock that was set back hid a dropout

**Found by** the tester of stored data.

**How it showed.** A VM's clock was set back by 25 s, and its daemon or agent killed. `audit` called 4 s of HOLDOVER good.

**Cause.** Only an ended dropout outranked a proof, and the first pass of that time had one.

**Fix.** Each [pass](../no-news.md#passes) needs its own proof, and the future is never good.
The tester of that fix showed two more of the kind. The first pass began with the record, so a guest's earlier wait was proved by the second. It now begins at the machine's boot.
And a guest's line was listed up to the next SYNCED, which a step could put before its start. Now `events` lets no line excuse anything if it lists none.

**Cost.** After a step back, a guest's time is unknown wherever the clock had shown it since the machine's boot, even if the guest did not yet exist then.

**Tests.** In tests/storage/events/record_test.cpp: `ASecondPassIsNotGoodByTheProofOfTheFirst`, `AFirstPassIsNotGoodByTheProofOfTheSecond`, `TheFirstPassBeganBeforeTheRecordDid` and `AReaderFindsAStepThatNoWriterSaw`.
