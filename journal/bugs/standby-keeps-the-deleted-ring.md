# A standby that served alone kept a deleted ring

**Found by** the tester of the standby.

**How it showed.** With the daemon dead, `ring` was deleted. The agent made it again, and nobody listened there, so a guest with no lane dropped out until a daemon was back.

**Cause.** The standby looked at the ring only when its list of guests changed.

**Fix.** While it is alone, each poll compares the ring with the folder's, as it does the regions.

**Test.** `test_a_ring_that_an_agent_makes_again_is_served` in tests/daemon/test_standby.py.
