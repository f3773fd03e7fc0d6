# Process guests that rebooted together flooded the daemon with questions

**Found by** the simulator, once it [kept up with a crowd that reboots](simulator-falls-behind-a-crowd-that-reboots.md). No release had this bug.

**How it showed.** Of 480 guests on 32 cores, 120 rebooted together every 3 s. In one run, some went 18 times through two lives of 2 s with no SYNCED.

**Cause.** For the audit's sake, an agent asks the daemon whether anybody still has its region, before it starts its clock. If so, it asks again for 0.5 s. The simulator holds every region, as a hypervisor would.
Each guest then made and deleted fifty files in the one folder, and only its sleeps counted towards the 0.5 s.

**Fix.** A timer ends the wait, and the pauses between questions double, up to an eighth of it.

| one run each | boots that ended in SYNCED, before; after | their median, s | breaches |
|---|---|---|---|
| two groups of 30 among 120, on 4 cores | 61; 159 | 1.48; 0.91 | 0; 0 |
| 120 among 130, on 4 cores | 134; 151 | 1.80; 1.39 | 70; 0 |

The full scenario then held, with a median of 0.99 s and a worst of 1.78 s, though others were using the same cores. A guest whose region is held still starts 0.5 s late, [unless it has rebooted](../crowd-that-reboots.md).

**Tests.** `Inquiry.IsSeldomRepeatedWhileARegionIsHeld`, and tests/sim/live/test_churn.py, which no longer excuses a late boot.
