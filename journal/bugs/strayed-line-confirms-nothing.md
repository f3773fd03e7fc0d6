# The holdover before a long outage's dropout was called `unconfirmed`

**Found by** tracing `events_random_faults`, which wants 99% of the clean readings to be good, and had twice got less on a busy machine. **Fixed,** but the test can still fail on a machine that is crowded enough.

**The trace.** We ran seed 66445827 on three cores, logged each exchange that judged a dropout, and counted the clean readings in each stretch that was not good.

| beside it on those cores | runs | good, on the host |
|---|---|---|
| 6 busy loops | 3 | 99.5 to 99.6% |
| 8 busy loops, and a second copy of the test | 2 | 99.1 and 99.3% |
| 9 busy loops, and two more copies | 9 | 98.6 to 99.3% |

The journal had guessed that the first exchange after a dropout was too slow. None of about 40 that ended an outage took over 601 ns. The trace showed two other things.

**The product's fault.** That exchange was compared with the last line that the agent had published before the dropout. In a silence of the daemon that line is drawn again in each round, and it strays once it is carried on beyond the margin.
After 1.6 s of silence it was up to 576 ns from the exchange, where the line of the last answered round was within 51 ns. Beyond 1 µs less half a round trip, the whole margin is `unconfirmed`, which is 1.5% of that test's clean readings. Its longest silences last 3 s.
The exchange is now compared with the line of the last answered round. That is as good a witness of a jump, and it is the one that an outage with no dropout is judged by.

**The test's own delay.** The test stops the agent or the daemon, and then starts `cotime mark`. Its application reads on meanwhile. No exchange can confirm that time, since the marker says that the counter may have jumped.
In the runs of the middle row that took 45 to 60 ms, four times in a run, which was two thirds of all that was missed. The rest lay between the last round and each other fault.

| option that lost, on paper | why |
|---|---|
| Start a marker's dropout at the marker's date | The date is read after the signal has changed, so a marker that is held up would make bad readings good. A paused VM's pause would be good too |
| Let an exchange confirm across a marker if it finds the counter unmoved | It wins a fifth of the loss. But a marked jump may undo an unmarked one, which is unknown today and would be good |

With the fix, two runs of that seed beside 6 busy loops got 99.7% each. The heavier loads were not run again, since the fix does nothing for the delay.

**Test.** `TheTimeBeforeADropoutIsConfirmedThoughItsLastLineHasStrayedSince`, in tests/agent/statistics_test.cpp. `events_random_faults` is unchanged.
