# A guest can enter SYNCED on luck, and drop out with no fault

**Found by** the simulator, on 1 of 6,000 drawn paths. **Open.**

**How it shows.** On path 325239250 a guest enters with a bound of 880 ns, and drops out 1.1 s later. Its bound stays true.

**Cause.** Only rare quick exchanges prove 1 µs there, and enough came to pass the trial. A longer trial makes [other guests late](lucky-path-enters-late.md), which is worse.

**Test.** `test_lucky_exchanges_let_no_guest_in_that_then_drops_out` is expected to fail.
