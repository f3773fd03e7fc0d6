# A dropout before a guest's first scrape raised no alert

**Found by** the tester of the connectors, on the programs of 0.4.0.

**How it showed.** One unmarked freeze struck two guests. The one that had been scraped before paged twice. The one that had just started had no alert at all.

**Cause.** `increase()` needs an earlier sample, and a series that first appears at 1 has none.

**Fix.** The daemon also gives the time since the last dropout of each cause, and since the last wrong stretch. They alert while that is under 5 minutes, or reaches back no further than the host's last scrape before a gap.

| option | verdict |
|---|---|
| A series that appears above 0 is news | Counts move with a VM, so each migration would page for every old dropout |
| Compare each count with its value of up to an hour ago | 400 hosts have 115,000 such series, which is 41 million samples at each evaluation. It also misses the first scrape |

**Test.** "two guests arrive" in monitoring/rules_test.yml, and `ConditionTest.AScrapeSaysHowLongAgoTroubleEnded`.
