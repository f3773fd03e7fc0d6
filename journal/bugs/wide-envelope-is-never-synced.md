# Under a very wide envelope a guest is never SYNCED

**Found by** a check of a reviewer's guess, that SYNCED is late under a wide envelope because the frequency never settles. Release 0.4.0 shows it too.

**How it shows.** Four guests in virtual time booted, and went through three pauses and an outage. The table has their slowest recovery.

| `envelope_step_ppm` | before the fix | 0.4.0 |
|---|---|---|
| 1 | 0.18 s | 0.13 s |
| 5 to 45 | 1.04 s | 1.04 s |
| 60 | 2.03 s | never |
| 70 to 100 | never | never, at 100 |

**Cause,** by the code. The guess was wrong: no frequency settles at 60 either. A guest does not enter SYNCED with a margin under 12.5 ms, and at 70 ppm its bound reaches 1 µs in about that time. A steering limit of 35 ppm is as wide.

A sweep showed the bug to be far wider. Nor did a guest enter with a margin under 50 ms and a bound over 500 ns. With a round trip of 1.1 µs it was never SYNCED from 8 ppm on, and with 1.74 µs from 2 ppm.
Both rules wait for a better margin, which such an envelope never gives.

**Fix.** They are waived if an envelope that is wider than the default keeps the margin under 50 ms. The trial still applies: the margin must outlast every gap between rounds for a second.
So a guest whose margin ends before its next round stays out, and does not flap. Nothing changes under the default envelope.

The sweep also found that at `sync_hz = 1024` a guest in a hurry made 512 rounds a second. A quarter of its period was rounded down, and four of those fell 2 ns short of the least period. It is now rounded up.

The counts are for 1,182 drawn guests in virtual time, with steps of 0.3 to 900 ppm and round trips of 0.2 to 1.8 µs, whose margin is at least one and a half periods.

| | not SYNCED in 3 s | dropouts in the next 3 s |
|---|---|---|
| before | 470 | 0 |
| the rules waived | 6 | 6 |
| and the period rounded up | 0 | 0 |

**Cost.** Such a guest drops out whenever a round is later than its margin. On a heavily loaded machine, real programs at 40, 100 and 200 ppm were SYNCED after 1.1, 1.3 and 2.7 s, and had 0, 1 and 2 dropouts in the next 5 s.

**What is left.** A counter may change its rate by the whole step just after an exchange. So no true bound stays within 1 µs for longer than its room divided by that step: 2 ms at 350 ppm.
A guest whose rounds lie further apart could only say SYNCED for part of each gap, and drop out before the next round. It stays out instead, and the promises list that case.

The limit therefore depends on how late rounds come. The tester of this fix marked real guests four times each, on four cores that builds also used at a low priority. The table counts those recoveries that took under 3 s.

| `envelope_step_ppm` | with no other load | with a busy program on each core |
|---|---|---|
| 50, 100 and 200 | all | all |
| 300 | 4 | 2 |
| 400 | 0 | 0 |
| 400, with `sync_hz = 1024` | 4 | 1 |

**Options that lost.**

- Waiving the rules under any envelope, by the margin that 2 s of evidence could give. Guests near that edge took 2.9 s, and the default envelope would have let in paths that it keeps out today.
- Refusing a setting that can never give SYNCED. That depends on the path and on the host's steering limit, and such a guest still gives a true bound, which is all that some users want.

**Test.** `ShortMargin.IsSyncedWithinThreeSecondsUnderAWideEnvelope`, in tests/servo/sync/leads_test.cpp, and tests/servo/sync/wide_envelope_test.cpp.
