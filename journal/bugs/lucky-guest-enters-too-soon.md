# A guest can enter SYNCED on luck, and drop out with no fault

**Found by** the simulator, on 1 of 6,000 drawn paths. **Open.**

**How it shows.** On path 325239250 a guest drops out 1.5 s after it has entered, with no fault. Its bound stays true. Since [the 3 s come first](../entering-in-time.md), 6,000 drawn paths have 9 such dropouts among 18,568, where they had none.

**Cause.** Only rare quick exchanges prove 1 µs there, and enough came to pass the trial.

**No trial can rule it out.** Each message's delay is drawn afresh, so a run of slow ones that outlasts the margin is as likely after a long trial as after a short one. A longer trial only tells better how likely it is.
To have no such dropout, a guest would have to stay out for good on a path that proves 1 µs nearly all the time, which breaks the promised 3 s.

**Tried.** A guest whose bound is over 850 ns waited until 2.5 s. The same 6,000 paths then had 9 such dropouts among 18,487.

**Test.** `test_lucky_exchanges_let_no_guest_in_that_then_drops_out` is expected to fail.
