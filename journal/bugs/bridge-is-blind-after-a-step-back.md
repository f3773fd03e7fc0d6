# After a step back, a bridge gave no bound for the length of the step

**Found by** the tester of the clients.

**How it showed.** A program started at boot, and chronyd then set the clock back by an hour. Its bridge gave no bound for that hour, though the clock had never shown most of those times.

**Cause.** The doubt had no lower end.

**Fix.** It ends at what the clock would have shown at the guest's boot. The bridge's first pair would be too high, since a packet may have been stamped before that.
Our first form kept one span, so a second, small step brought the whole hour back. There are now two. Times that really come twice still have no bound, and [two steps between two calls](bridge-cannot-see-between-steps.md) stay unseen.

**Test.** `Bridged.TimesFromBeforeTheBootHaveABoundAfterAStepBack`.
