# On a crushed host, SYNCED can end before its promised time

**Found by** the runs in virtual time for [a young frequency's overshoot](young-frequency-outruns-the-first-step.md). It shows with that bug's fix and without. **Open.**

**How it shows.** Eight guests have their own oscillators. Their agents are kept from running for 60% of the time, the daemon for 30%, and three exchanges in ten stall on each side.
On 2 of the 6,400 such hosts from seed 600000, a guest leaves SYNCED for 10 ms before the time that `cotime_synced_until` had given. No assumption had failed, and no disruption had come. Every reading is within its bound.

| seed | guest | at | before the promised time by |
|---|---|---|---|
| 601298 | 3 | 7.04 s | 0.17 s |
| 601755 | 6 | 3.19 s | 1.08 s |

**Cause.** It has not been traced. We have not run release 0.7.0 on these hosts either.

**What was tried.** Nothing yet.

**Test.** `test_synced_lasts_as_promised_on_a_crushed_host_with_own_oscillators`, in tests/sim/virtual/test_fleet.py, is expected to fail.
