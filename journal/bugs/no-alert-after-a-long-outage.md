# What is counted as the daemon returns raises no alert after 5 minutes

**Found by** the tester of the clients and connectors.

**How it showed.** A guest's counter jumped by 0.2 s with no marker while the daemon was dead, so its readings were SYNCED and wrong. The agent found that at the daemon's return, and counted a wrong stretch, a contradiction and a dropout. After an outage of 60 s, a real Prometheus on the shipped rules raised `CotimeGuestFoundWrong`, `CotimeGuestDroppedOut` and `CotimeGuestAssumptionFalse`. After one of 310 s it raised none of the three. `CotimeHostUnreachable` clears at the return, so nobody learns that the readings were wrong.

**Cause.** The rules use `increase(...[5m])`. After a longer gap, the window holds no sample from before the rise. Only the rule for reboots bridges an outage. Any gap in the scrapes does the same, and `CotimeReferenceBroken` and `CotimeHostClockBroke` have the same form.

**Fix.** See alerts-need-an-earlier-scrape.md, which has the same cause. The few counts that have no age are compared with their last value from before the gap.

**Test.** "scrapes fail for twenty minutes", in monitoring/rules_test.yml.
