# Beyond about 2,720 guests, the list in `daemon.lock` wrote over its own entries

**Found by** a stress test. **Fixed.**

**How it showed.** Among 2,901 regions of guests that are processes, `cotime mark` said that a region may have been lost, and exited 1. Nothing had been deleted.

**Cause.** The list had two places for each of 4,096 guests, and a process takes three. Once it was full, a new entry replaced the mark of completeness, and later ones replaced any entry.

**Fix.** The file gets an annex of six places a guest once the first table is half full. No entry is ever replaced. If all is full, the new entry is dropped, and the list says that it follows a lost one, so it rules out no loss.

Programs of 0.7.0 know only the first table. Their agents ask it whether their own guest has lost a region, so those entries always go there. The free half also keeps those programs from overflowing sooner than they did.
Beside a daemon of 0.7.0, the entries that new agents put in the annex outlast their guests. They pass for lost regions until root's `cotime status`, which errs on the safe side.
The same happens to a guest that leaves during a return to 0.7.0, as a live trial showed. That trial also showed the unsafe side: a daemon and a `mark` of 0.7.0 miss a region that was listed only in the annex, and was deleted by hand before that daemon started. Its audit then says good.
A standing entry in the first table that 0.7.0 takes for a lost region would prevent that. But 0.7.0's agents read such an entry too, and it could leave their time unknown beside a new daemon, which is the commoner mix. So a host that has an annex should go back to 0.7.0 with a reboot.

| option that lost, on paper | why |
|---|---|
| A longer table | The daemon's note of its reference lies right behind it, and 0.7.0 takes a file of any other size to have that note |
| Two entries for a process | 4,096 guests and the ring would still not fit, nor would one loss |
| A second file | It could be lost alone, and the list would still pass for complete |
| Use the annex only once the first table is full | A loss would then go where an agent of 0.7.0 does not look, and it would call its time good |

**Tests.** `AllowListTest.ItHasRoomForEveryGuestAndALossOfEach`, and the two after it.
