# A daemon that got a little time kept its standby idle

**Found by** the tester of the standby.

**How it showed.** The daemon ran for 0.4 ms in each 8, or had the gaps of a loop of 85% on its one core. Guests on `tai` at 10 ppm dropped out for up to 2 s at a time, beside a `ready` standby. With the daemon stopped throughout, none did.

**Cause.** The standby judged the daemon by one word, which each publication renewed. That said nothing of the answers.

**Fix.** The standby now reads the guests' own word too, 64 of them at each poll. It serves for 5 s once a guest has gone unserved for a quarter of its margin, or for 250 ms. It makes no calls then, so controllers are interrupted no more than before.

| also weighed | why not |
|---|---|
| Both always serve | A second listener slows every crossing |
| The daemon notes that a guest goes unserved | That is one more sign from the process that is failing |
| One fixed wait | A margin of 35 ms needs one that a healthy but busy daemon often exceeds |

**Cost.** While it helps, the standby takes as much CPU time as the daemon, and `cotime_host_standby_served_seconds_total` rises. A guest can cause that by lying. Guests miss a few rounds each 5 s, when the help ends. We did not measure a helping standby among thousands of guests.

**Test.** `AreNotNeededForTheStandbyToAnswerWhatASlowDaemonMisses` in tests/daemon/standby, with the old rule as a planted defect.
