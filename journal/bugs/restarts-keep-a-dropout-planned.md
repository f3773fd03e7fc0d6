# Restarts of the agent kept a long dropout planned

**Found by** the tester of the fixes to the clock and the operator's tools.

**Promise.** A marked guest that is not SYNCED again within 3 s is counted under its true cause too.

**How it showed.** A guest was marked in an outage of the daemon, which lasted 6 s more. Its agent was restarted every 2 s. The dropout of 6.6 s was logged as `marker`, which is planned. Without the restarts it was `daemon_silent`.

**Cause.** Each agent counted the 3 s from its predecessor's last round.

**Fix.** The time since the marker is handed on in a spare word of the `SyncReport`. An agent of release 0.4.0 writes 0 there, so the count starts again at an upgrade.

**Test.** `StatisticsTest.RestartsOfTheAgentDoNotLengthenAMarkersExcuse`.
