# A guest that lost its page never again shares an epoch with its neighbours

**Found by** the tester of the core.

**How it showed.** A clock page is deleted while its agent is down. On each later timescale that guest drew its epoch's id, while its neighbours took the timescale's. All were SYNCED and right, but programs that compare epochs would not compare their times, until the guest booted.

**Cause.** The `EpochLedger` lists the timescales whose ids the clock has used, and lived only in the page. Without it, any timescale may be one that the guest has been on before a move. Using its id again [could set time back within an epoch](epoch-id-reused-after-an-upgrade.md).

**Fix.** Each publication copies the ledger to the ceiling's file, just before the note of the epoch. An agent that finds the page lost takes the copy if it believes that note, and the copy is no older: an agent of 0.6.0 writes only the note. It costs a checksum of 776 bytes in each round.

**Where else.** A lost ceiling or region leaves the page, and a running agent has the ledger in its memory. If page and ceiling are both lost with no agent, ids are still drawn, which is the safe side: see [the first epoch](first-epoch-is-used-again.md).

**Tests.** `test_a_page_that_was_lost_with_no_agent_leaves_later_epochs_alike` and `Keepsake.*`.
