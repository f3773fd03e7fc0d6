# No unbroken run of rounds

**Superseded in part** by [entering with no fixed wait](entering.md). An own oscillator also [no longer slows down](bugs/own-oscillator-is-wrong-for-longer.md) on a host that serves it late.

## The problem

On a full host the daemon and a guest both run only now and then. In traces made beforehand, even the worst guest of 0.3.0 had 6.5 good rounds a second, but 58% of its gaps were over 58 ms.
Each such gap restarted acquisition, which needed 100 ms without one. So a guest with a bound of 90 ns stayed in HOLDOVER for good.

We went through every part of `src/servo/sync` for the same fault:

| part | what a gap did | now |
|---|---|---|
| acquisition | started again after 58 ms | only after an outage: over 400 ms, and longer than the margin that the last round left |
| ... | started again whenever the clock was far off, which after a long gap on a young frequency it always is | only if the rounds before were poor |
| the lock detector's trial | started again after 58 ms | only if the margin ran out |
| its margin of 200 ms | a gap of 300 ms just after entering was a dropout | eight times the longest gap seen, up to 400 ms; [later more](crowds.md#the-margin-to-enter-with) |
| useful rounds | forgotten after 58 ms | only after an outage |
| blocks | a half-filled block was thrown away after 256 ms. With every gap that long, the filter never got a measurement | it is used |
| a stored asymmetry | stayed tied to the first rounds until a whole block came, which might be never | a count of blocks |
| the rate | a margin that missed rounds had shortened asked for 512 a second | only while rounds come on time |

The proof needed nothing: a gap only lengthens the span that it rests on.

## Results

`tests/servo/sync/gaps_test.cpp`, in virtual time, gives lone rounds that are 10 to 300 ms apart, drawn evenly on a logarithmic scale. The round trip is about 400 ns.
The table has the time to SYNCED from a boot or a marker, over both kinds of oscillator, with the daemon or the agent held.

| | median | 90th percentile | worst |
|---|---|---|---|
| 0.3.0 | 2.8 to 3.5 s | not in 5 s | not in 5 s |
| now | 0.40 to 0.43 s | 0.57 to 0.61 s | 0.94 s |

There was 1 dropout in 16,000 recoveries.

SYNCED takes four rounds: one finds the offset, the second the frequency, the third lets the clock leave the interval's edge for the estimate, and the fourth enters. Entering at the third would save a gap, but the clock would be
SYNCED while still at the edge, some 200 to 600 ns off. Error ranks before recovery time, so we did not build it.

## How many rounds

An own oscillator keeps a margin of over a second with far fewer than 128 rounds a second. On `ferrowind.toml`, in virtual time:

| rounds a second | 128 | 64 | 32 | 16 |
|---|---|---|---|---|
| p99 error, ns | 34 | 37 | 47 | 56 |
| worst error, ns | 106 | 100 | 96 | 130 |

Always running at 32 would also leave a jump that nobody announced unseen four times as long, and three tests failed on it. So a guest goes down to 32 only on a host that serves it late, where CPU is short.

We also tried saving rounds only while 16 could be missed, where the rule is two. On 400 drawn paths with shared oscillators, that gave 341 dropouts against 364, none avoidable. But it asks a full host for up to 16 times the rounds
in the first seconds after a boot, and it took `assumptions/not-shared.toml` past its test's limit of 2 s wrong, so it went.

## Wrong guesses

- That 100 ms between the first round and the last were enough to trust the estimate. They used to mean 13 rounds, and now could mean two slow ones. The independent check saw a clock that was right dragged 128 µs off, within its bound.
  So rounds that are too slow for SYNCED must be 12, however far apart, and the estimate is not followed while both intervals are wide. In `AFewSlowRoundsFarApartDoNotDragAClockThatWasRight`, 195 of 200 guests were dragged before, and none now.
- That a clock set in the middle of a wide interval needs no care. It is then tens of microseconds off on an unknown side, and over a long gap its counter drifts through the truth. A live crowd overshot by 3.4 µs.
  Such a clock is now set to the early edge. In virtual time, with gaps of 50 to 600 ms and nine in ten exchanges over 100 µs slow, 86 of 300 hosts overshot before, and none now. With 30 µs of jitter it was 73, and then 1.
- That an estimate from three quick rounds is near enough. Live, clocks overshot by 256 and 343 ns; with 1.5 µs of jitter one way, 6 of 300 virtual hosts did. Until the twelfth round a clock now goes at most 200 ns in from
  the edge that it came along, which the proof shows to be safe. Then none of 600 hosts overshot, and the furthest got 145 ns past. It need not wait for those rounds to be SYNCED.
- That useful rounds could be forgotten whenever the margin had run out. A path with no margin then forgot them at every round, and one lucky sample was enough to enter.
- That the policy should slow an unanswered guest to 32 rounds a second. It cannot tell a busy daemon from a dead one, and a restarted daemon was found 24 ms later. It goes to 64, and `src/servo/rounds` does the rest.
