# A region that was blanked was logged as a planned stop

**Found by** the tester of the clients.

**How it showed.** An agent was killed, and its region was cut short and lengthened again under a running application. The host logged a planned `guest_stopped`, so nobody was paged.

**Cause.** Two looks at a blank region were taken for a relaunch, which makes a new one.

**Fix.** If the daemon has seen a report in this very file, the cause is `region_deleted`. A daemon that starts later has not, and still logs a stop. The audit calls neither good.

**Test.** `WatchTest.NorIsOneThatHasBeenLengthenedAgain`.
