# The host counted a guest with no agent as SYNCED, whatever had become of it

**Found by** the tester of the connectors, on the programs of 0.4.0.

**How it showed.** Five seconds after a reboot, an unmarked freeze or a page cut short, each with no agent, the margin was 23 s and the host said "4 of 4 guests SYNCED". Applications had no clock, or read HOLDOVER.

**Cause.** The margin came from the last report, and only a marker or an alarm withdrew it. 0.4.0 had begun to count such guests on purpose, since a dead agent's applications usually do read SYNCED.

**Fix.** A stale guest is not known to be SYNCED, so it is not counted, and its margin is 0. What its last report promised is shown as an upper limit, under the name "coasting".

| option | verdict |
|---|---|
| The agent writes a last report with no margin when it is stopped | It cannot tell a reboot from an upgrade, and it covers neither the freeze nor the page |
| The host tells the cases apart | Impossible. Readers write nothing, and the page is in the guest, so the region is the same byte for byte whether the applications are SYNCED or not |
| Keep the count, and call it an upper limit in the manual | The first line of `status` and the dashboard would still say more than is so |

The cost is that a guest with a dead agent and SYNCED applications is now shown as worse off than it is.

**Test.** `ConditionTest.ASilentAgentsLastPromiseIsOnlyAnUpperLimit`, and `test_only_the_guest_itself_can_say_that_it_is_synced_with_a_dead_agent`. Both had asked for the old answer.
