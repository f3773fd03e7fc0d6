# Under a very wide envelope a guest is never SYNCED

**Found by** a check of a reviewer's guess, that SYNCED is late under a wide envelope because the frequency never settles. Release 0.4.0 shows it too.

**How it shows.** Four guests in virtual time booted, and went through three pauses and an outage. The table has their slowest recovery.

| `envelope_step_ppm` | now | 0.4.0 |
|---|---|---|
| 1 | 0.18 s | 0.13 s |
| 5 to 45 | 1.04 s | 1.04 s |
| 60 | 2.03 s | never |
| 70 to 100 | never | never, at 100 |

**Cause,** by the code. The guess was wrong: no frequency settles at 60 either. A guest does not enter SYNCED with a margin under 12.5 ms, and at 70 ppm its bound reaches 1 µs in about that time. A steering limit of 35 ppm is as wide.

**Open.** No fix has been tried. Such a guest would drop out at nearly every round that is late or lost, and a dropout can stop a machine.

**Test.** `ShortMargin.IsSyncedWithinThreeSecondsUnderAWideEnvelope`, in tests/sync/leads_test.cpp, is expected to fail.
