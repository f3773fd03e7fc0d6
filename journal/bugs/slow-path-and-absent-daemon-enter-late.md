# On a slow path, a daemon that is often away keeps SYNCED from lasting

**Found by** the tracer of the herd check, in virtual time, with `--random-paths` and `--random-faults` together. No test had combined them. **Open.** Release 0.4.0 shows it too: 62 late recoveries on twelve such hosts, where there are now 61.

**How it shows.** Cut down, seed 7004 of fleet.toml is a slow path and a daemon that loses a third of its time, in gaps of 10 to 300 ms. With 700 and 500 ns of hidden delay, 101 of 804 recoveries took over 3 s, and up to 5 s or more. With 569 and 350 ns, none did. Readings are honest meanwhile.
The other seeds were not cut down.

**Cause.** The bound is about 770 ns, so the margin is about as long as the daemon's longer gaps. Each gap that outlasts it starts the [trial](../../docs/internals/synchronization.md#the-policy) again, or ends SYNCED if the guest has just entered.

**What was tried.** Ending the trial after 2 s on any path with a margin of 200 ms, as on a quick one. Guests then enter and drop out again.

| | now | with that rule |
|---|---|---|
| late recoveries on that path, 100 hosts | 101 | 149 |
| dropouts there | 158 | 218 |
| late recoveries on 24 hosts with drawn paths and faults, of 12,700 | 64 | 57 |

It was undone. [Other such rules](lucky-path-enters-late.md) failed in the same way.

[Longer rounds](../longer-rounds.md) change nothing, since this path is steady: 40 hosts have 51 late recoveries and 59 dropouts either way. A trial of one second in pieces leaves 45.
Entering whenever 1 µs is proved leaves none that the checker calls late, with 1,251 dropouts. By our reckoning the margin here never reaches 300 ms, so no rule can ride out the longest gaps.

**Test.** `test_a_slow_path_is_synced_within_3_s_though_the_daemon_is_often_away`, in tests/sim/virtual/test_fleet.py, is expected to fail.
