# A spell of 0.6.0 turned a host's unknown time good

**Found by** the tester of the operator's tools.

**How it showed.** A guest came and went in an outage of the daemon, or its log was lost in a restore. The host's audit rightly said unknown. After going back to 0.6.0 and upgrading again, it said good.

**Cause.** Time that 0.6.0 recorded needs no roll. But that release goes on from each guest's last stretch and rewrites it as its own, from its start.

**Fix.** Its stretches stand in for the roll only before the roll's first entry.

**Cost.** A later spell of 0.6.0 counts as an outage. The whole host's verdict is unknown up to the last time that a guest came or went in it. Each guest's own stands.

**Test.** `HostHistoryTest.AStretchThatTheLastReleaseRewroteFillsNoGapInTheRoll`.
