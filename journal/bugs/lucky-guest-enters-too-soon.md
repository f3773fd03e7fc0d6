# A guest can enter SYNCED on luck, and drop out with no fault

**Found by** the simulator, on 1 of 6,000 drawn paths. **Fixed** for a path that has failed before, and **open** where the promised 3 s call for the entry.

**How it shows.** On path 325239250 a guest drops out 1.5 s after it has entered, with no fault. Its bound stays true. Since [the 3 s come first](../entering-in-time.md), 6,000 drawn paths have 9 such dropouts among 18,568, where they had none.

**Cause.** Only rare quick exchanges prove 1 µs there, and enough came to pass the trial.

**No trial can rule it out.** Each message's delay is drawn afresh, so a run of slow ones that outlasts the margin is as likely after a long trial as after a short one. A longer trial only tells better how likely it is.
To have no such dropout, a guest would have to stay out for good on a path that proves 1 µs nearly all the time, which breaks the promised 3 s.

**Tried.** A guest whose bound is over 850 ns waited until 2.5 s. The same 6,000 paths then had 9 such dropouts among 18,487.

## The dropout on hard/slow-path.toml

A live run, on seed 2809862655, had one such dropout among 28. Its exchanges were not kept. With a steady delay, 160 virtual hosts had none, so we blamed the machine's own delay, and let the test excuse one.

**The trace.** We ran 0.7.0 eight times on a busy machine, and kept every exchange. Two runs had three such dropouts between them, and they were alike.

| the guest had been out for | its margin at the entry | it stayed for | the quickest round trips of each 100 ms, before; after |
|---|---|---|---|
| 38 s | 68 ms | 108 ms | 1.85 to 2.39 µs; 1.97 |
| 38 s | 54 ms | 250 ms | 1.80 to 2.24 µs; 1.89 to 2.24 |
| 7 s | 80 ms | 271 ms | 1.78 to 2.27 µs; 1.89 to 2.01 |

**Cause.** The path proved 1 µs only now and then, and each poor sample began a new trial of one second. A guest that may try without end passes in its first lucky second, which says nothing of the next.
The virtual hosts had missed it because their daemon was never late. Gaps of 1 to 30 ms in three tenths of its time thin out the quick exchanges, and 12 virtual hosts then had 53 such dropouts.

**Fix.** Once the 3 s are past, or the guest has been flapping, a short margin must hold for 2.6 s. That is the longest trial that a flapping guest had already, and it fits in 3 s.
A margin that a wide envelope keeps short owes nothing to luck, and keeps its trial.

Each row has 12 virtual hosts of 16 guests, with those gaps.

| delay each way | trial | dropouts | within 2 s of an entry: after a boot; within 1 s of a dropout; any later | mean time outside SYNCED, of 60 s |
|---|---|---|---|---|
| 750 ns | 1 s | 390 | 23; 2; 28 | 24.5 s |
| | 2 s | 235 | 23; 2; 7 | 37.2 s |
| | **2.6 s** | 201 | 23; 2; 0 | 40.6 s |
| 760 ns | 1 s | 182 | 34; 4; 23 | 54.0 s |
| | 2 s | 52 | 17; 1; 0 | 58.7 s |
| | **2.6 s** | 50 | 17; 1; 0 | 58.8 s |

**Cost.** On such a path a guest has half the dropouts, and is out for longer. Drawn paths hardly notice: 1,200 hosts had 3,700 dropouts for 3,715, and the worst guest's mean time outside rose by 0.3%.
With drawn faults too, 600 hosts had the same 14 late recoveries. But one that is late already gets later: one of 3.4 s took 4.8.
And a path of 650 ns or more each way returns about 1.6 s later from a spell of congestion that lasted over 3 s. At 500 ns, where the margin is ample, nothing changed.

### The long trial broke the 3 s

A tester added daemon restarts to such paths. A restart of 300 ms is too short to count as an outage, so a guest that had been flapping faced the long trial after it. One poor round then began that trial again, and the 3 s were gone.
The same happened after congestion, if the daemon also had long gaps.

**Fix.** For 3 s after a silence of over 100 ms, the trial is the short one. All figures are from virtual time, with the same seeds in each column.

| rule | returns over 3 s, of 475 after a restart of 300 ms: at 720 ns; at 785 ns | late, of 1,200 after 4 s of congestion, with gaps up to 200 ms | 100 hosts of 2 guests at 750 ns, with gaps up to 30 ms: dropouts; avoidable ones after 5 s; mean time outside |
|---|---|---|---|
| 0.7.0 | 1; 2 | 0 | 468; 34; 21.6 s |
| The long trial | 7; 9 | 21 | 239; 2; 32.1 s |
| ... only from 3 s after the first proof of 940 ns | 1; 1 | 2 | 300; 17; 23.1 s |
| ... but not after a silence of 50 ms | 1; 1 | 1 | 367; 24; 16.2 s |
| **... but not after a silence of 100 ms** | 2; 2 | 1 | 243; 2; 31.4 s |

The two middle rules spend less time outside SYNCED, but let most of the lucky entries back in, and dropouts rank higher. Letting silences count towards the long trial left 19 of the 21 late returns, since poor rounds caused them.

A restart of under 100 ms [still met the long trial](quick-restart-meets-the-long-trial.md), until the policy was told of a new daemon.

## What no agent can avoid

Take the exchanges up to an entry, and two futures. In the first the path stays as it is, and in the second it is too slow from the next round on. The agent sees the same in both, so it enters in both or in neither.
If the 3 s call for an entry in the first, it drops out in the second. On a real machine nobody controls which future comes, so a check that counts this dropout can be failed by luck, whatever the agent does.

So a check that luck cannot fail must excuse the entries that the manual calls for, and it should excuse no others. The judge calls an entry *due* in these cases, by its own arithmetic, from the exchanges before the entry alone:

- The margin was ample: 200 ms, less 20 ms for a reader to see the entry.
- Every round of the last 2.5 s proved the 940 ns that an entry needs, give or take 5 ns. An agent that waited half a second more would break the 3 s on a path that had been good since a daemon's return.
- Rounds in the first 3 s of a recovery do not count against it, since [the 3 s come first](../entering-in-time.md). A recovery begins at a boot, a dropout, the end of one of the scenario's outages or pauses, or the end of a silence of over 400 ms. That is stricter than the agent, which takes any silence of over 100 ms for one.

But for such silences these are the manual's rules of entry, so an agent that keeps them passes whatever comes afterwards. One that enters on less fails at its first early dropout, where the loosened test let one pass.
On 8 virtual hosts with the gaps, 66 of 186 entries under the old trial were not due, with 8 early dropouts among them. All 88 under the new one were due.
Our first version asked each round only for 1 µs. It found every one of the old entries due, and so would have excused the very bug.
The judge still reports a dropout after a due entry as `entered_too_soon`. Only the live test of this one scenario excuses it, and no virtual test of the shipped scenarios does.

**Tests.** `Lock.APathThatHasFailedIsStillSyncedWithin3SecondsOfADaemonsRestart` has the restart. `test_no_dropout_was_avoidable_on_the_slowest_path` is that live test, and `EntryWasDue.*` test the judge. `test_no_dropout_on_a_hard_path_was_avoidable` runs the scenario on 100 virtual hosts, and allows none.
`test_a_slow_path_that_has_failed_lets_no_guest_in_on_a_lucky_second` adds the gaps on 100 more. `test_lucky_exchanges_let_no_guest_in_that_then_drops_out` is expected to fail, and asserts that each such entry was due.
