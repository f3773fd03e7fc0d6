# One user's connections kept others from opening and following the clock

**Found by** the tester of the clock's files.

**How it showed.** A user connected to `PATH.markers` 36,000 times a second. 8 of 50 openings failed, 9 of 50 gave a member an observer's handle, and a controller could not follow a new page for the 8.9 s that it lasted.

**Cause.** The library took a full queue for an absent agent. And a place at the end of 4,096 was no use to a read, which waits 2 ms.

**Fix.** The queue has 64 places, and a borrower tries for one during half of its wait. The lender takes them in one turn, and looks at unread loans once a turn or at a limit, so that many of those do not slow each call. No opening of 40 then went wrong, and the dropout was under 10 ms.
The first fix counted its sleeps, and the tester of the fixes saw an opening take 8.7 s with a timer slack of 1 ms. It now goes by the counter.

| option that lost, on paper | why |
|---|---|
| Users in turns, as on the control socket | That sorts only what has left the kernel's queue, and the wait was in there |
| A follower keeps its connection between reads | A handle holds no descriptor, and idle handles would use up their user's unread loans |
| A socket for members alone | Observers would still starve |

**Left as it was.** Such a user costs the agent up to a core. Pacing the lender would lengthen everybody's wait. A library of 0.6.0 still gives up at a full queue, which is now full sooner.

**Test.** `Identity.ABorrowerWaitsForAPlaceInAShortQueue`.
