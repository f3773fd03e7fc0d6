# A guest that lost its page never again shares an epoch with its neighbours

**Found by** the tester of the core. **Open.**

**How it shows.** A clock page is deleted while its agent is down. On each later timescale that guest draws its epoch's id, while its neighbours take the timescale's. All are SYNCED and right, but programs that compare epochs will not compare their times, until the guest boots.

**Cause.** The `EpochLedger` lists the timescales whose ids the clock has used, and lives only in the page. Without it, any timescale may be one that the guest has been on before a move. Using its id again [could set time back within an epoch](epoch-id-reused-after-an-upgrade.md).

**Nothing has been built.** Left to try: keep a copy of the ledger in the ceiling.

**Test.** `test_a_page_that_was_lost_with_no_agent_leaves_later_epochs_alike` is expected to fail.
