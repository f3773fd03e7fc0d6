# A counter that goes back with no dated marker puts handles out of order

**Found by** the independent check.

**How it showed.** The counter goes back under no marker, an undated one, or one that is written over. A handle then reads below another's earlier reading. With a running daemon and a stop of over 10 ms, the dip is twice the bound at most.

**Cause.** Readers leave no record that others can see.

**Open.** Each handle keeps its own order. No fix is possible between handles: see [unseen-counters.md](../unseen-counters.md).

**Test.** `Unseen.AJumpBackWithNoDateKeepsOrder` and `Unseen.TheHostsTimeLeavesNoDipAfterAJumpBack`, in tests/servo/sync/unseen_test.cpp, were expected to fail until the ceiling came.

**Narrowed by the [ceiling](../ceiling.md).** Members keep order under a marker with no date. With no marker at all, the ceiling shows any jump that leaves its quantum, so under 65.5 µs is left. Closing that takes a shared write at every read, which cost 7 to 8 times `clock_gettime` with four threads. An observer leaves no record, as before.

**An undated marker needs no jump to put a member below an observer.** A [soak](../reviews/ceiling-second-look.md) saw 728 µs, while the daemon was away. The ceiling's design promises observers that order only across a dated marker, and it cannot do more.
Take two histories with no daemon. In one, 10 s pass after the last read of any member, the agent included, and an observer then reads SYNCED. In the other no time passes, and the counter leaps by 10 s. Both end in an undated marker.
A member sees the same counter and the same files in each, so it gives the same time. To be in order in the first, it must be 10 s ahead in the second, and could not be SYNCED within 3 s. The cure is to make the observer a member.

**A region that is cut short** may have hidden such a marker, so the new clock started from the ceiling too. The simulator's judge held the next epoch to an observer's SYNCED readings, which the audit never did, and a run of random faults failed by 1.3 ms.
With 16 guests and one cut, 13 runs of 20 failed, by 24 ms in one. None of 20 did when only members' readings counted. So the judge was loosened.

That was the wrong cure. 0.5.0's agent read the reference at such a handover, and that step had been deleted with the ties. It is back: the new clock starts above the reference, as it would at a dated marker.
With the judge strict again, the same cut failed 3 runs of 6 without that step and none of 6 with it, in alternating runs. `Order.ACutRegionPutsNobodyBelowAnObserver` has the case.

| option that lost, on paper | why |
|---|---|
| Trust the counter for up to half a second past the agent's last look | A short leap whose marker the cut erased would become a lead |
| Name the new page only once the daemon has written its time into the new region | Handles would stand just as low meanwhile, and there may be no daemon |

**Fixed for members.** They now share the exact time of their last reading, and so do an observer's threads.
A lower reading is lifted to it, with a bound that is as much wider. Holding the clock instead would turn any skew between CPUs into dropouts.

| a read, over `clock_gettime`, in three alternating runs on a busy machine | without | with |
|---|---|---|
| one thread | 1.08 to 1.11 | 1.21 to 1.37 |
| four spinning threads | 1.11 to 1.17 | 3.4 to 5.0 |

The measuring thread's 5 million readings in each run were all SYNCED.
We first thought that the word need not fall at a consent, as it counts only within one quantum. But a clock that is set back comes to that quantum again, and two drawn histories showed SYNCED readings stepping or out of order there. The epoch is now mixed in.
Then no member or thread read below another in 20,000 histories of each kind, with one kind cut short. Where nothing drops a late bend, a marker's lead reached 74 µs, as it does at other seeds without the patch.

As it went into the product, a read cost 1.3 times `clock_gettime` where it had cost 1.1, and 7.0 to 7.4 times with four spinning threads. Six guests of a calm host gave 11 million readings with no alarm.
Of the 34 kinds of history, 33 held for 20,000 draws. In the other, observers alone with late bends that nothing drops, a marker's lead was 97 µs once. Without the change it was 87 µs at another seed.
That was the checker's mistake, as a trace of history 23104 showed. Three markers had added 65 µs each at most, and an observer had read their lead. The planted late bend then paid it back in one step, and that handle stood at its own mark.
The checker took the lead for paid, and blamed the stand on one marker. It now allows such a handle to stand as far ahead as it could have read before that bend. Both kinds with that fault then held for 200,000 draws, and the other 32 for 40,000 fresh ones.

**Tests.** `Order.AJumpBackWithinAQuantumPutsNoMemberBelowAnotherAndNoThreadBelowItsHandle` and `Unseen.AJumpBackWithNoMarkerKeepsOrderAmongMembers`.

**Open for observers.** Their [trail](member-reads-below-an-observer.md) cannot count where there is no marker, or any user could stop the clock at will. `Order.NobodyReadsBelowAnObserverAfterAJumpBackWithNoMarker` is expected to fail.
