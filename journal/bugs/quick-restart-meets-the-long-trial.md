# After a very short restart, a path that has been flapping entered late

**Found by** a tester, in virtual time. **Fixed.** It came with [the long trial](lucky-guest-enters-too-soon.md).

**How it showed.** The path takes 720 ns each way, plus jitter, and the daemon has gaps of up to 30 ms. It restarts in 60 ms, 480 times in all. One return took 4.4 s, where 0.7.0 needed 1.8 s at most. The run had 18 dropouts, and 0.7.0 had 28.

**Cause.** The guest has been flapping, so its margin must hold for 2.6 s, and a slow round begins that again. A silence of over 100 ms gave it the short trial. A shorter one looked like a busy host's gap.

**Tried.** A limit of 50 ms let the lucky entries back in: 24 avoidable dropouts, for 2.

**Fix.** Every daemon, 0.7.0's too, counts its announcements from 0. When that count falls, the agent tells the policy, and the trial is the short one for 3 s from the next samples. A marked pause already did as much, since it voids the evidence and the path's record with it.

**Tried: dropping the guess.** We meant the news to replace the rule of 100 ms, and to count only silences of over 400 ms. But nothing tells of a daemon that hung, and those returns became late. So the rule stays. All figures are from virtual time, with the same seeds in each column.

| | restarts of 60 ms: the longest return; dropouts | hangs of 300 ms: returns over 3 s, of about 475; the longest | 4 s of congestion, with gaps up to 200 ms: late, of 1,200; the longest |
|---|---|---|---|
| 0.7.0 | 1.8 s; 28 | 1; 3.0 s | 0; 2.9 s |
| a silence of 100 ms | 4.4 s; 18 | 0; 2.1 s | 3; 3.7 s |
| a new daemon, or a silence of 400 ms | 1.3 s; 18 | 4; 8.6 s | 18; 11.7 s |
| **a new daemon, or a silence of 100 ms** | 1.3 s; 18 | 0; 2.1 s | 3; 3.7 s |

**What the agent still cannot see.** A hang or an unmarked pause of under 100 ms is a busy host's gap to it. And a daemon that dies in its first 250 ms leaves a count of 0, which cannot fall. If its successor also comes within 100 ms, the 3 s count from the restart before.

**Tests.** `Lock.APathThatHasFailedIsSyncedWithin3SecondsOfARestartAsShortAsAGap`, and those beside it for a marked pause, a hang and a plain gap.
