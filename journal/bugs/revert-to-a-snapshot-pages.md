# A revert to a snapshot passed for a reboot, and paged for old faults

**Found by** a tester of monitoring, who noted that `cotime_guest_rounds_total` falls. The fixer of monitoring gave such series to promtool.

**How it showed.** The counts are in the guest's memory, so they go back with it, under the same boot id. That raised `CotimeGuestRebooted`, and `CotimeGuestDroppedOut`, `CotimeGuestFoundWrong` and `CotimeGuestAssumptionFalse` for whatever had happened before the snapshot.

**Cause.** A fall of the rounds stood for a reboot, for the sake of 0.3.0's daemon. And `increase` takes any fall for a restart from zero.

**Fix.** The rounds count only where there is no boot id. The three alerts ask for more changes than falls. A fault that a fall hides between two scrapes still pages by its age.
The counts themselves are left to fall, since they describe the history that the guest now has. The host's log keeps both histories.

**Test.** "a revert to a snapshot lowers the counts", in monitoring/rules_test.yml.
