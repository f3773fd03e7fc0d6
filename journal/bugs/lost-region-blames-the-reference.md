# A lost region is logged as a fault of the host's reference

**Found by** the second tester of the core, on the real programs.

**Promise.** The cause `reference_broke` means that the host's reference stepped, failed or was changed (docs/reference/cli.md).

**How it showed.** A SYNCED guest's region was deleted or cut short, with daemon and agent running. In 4 of 4 runs `cotime events` gave `reference_broke`, for which the runbook sends the operator to the host's clock.
A deleted page gave `lost_page`.

The stamps since the last exchange, 76 to 120 of them at 1 kHz, also lose their bound, and the stretch was logged as `found_wrong`, which is [a bug of its own](lost-region-calls-right-readings-wrong.md).

**Cause.** A void or absent signal is `Disruption::kAlarm`, and `Statistics::cause_of_dropout` takes every alarm for the reference's.

**Fix.** An alarm that comes with a void or absent signal, or with a new page, has the cause `lost_page`, unless the daemon says that the reference is not fine.

**Test.** `test_a_cut_region_is_not_logged_as_a_fault_of_the_reference` in tests/clock/page/test_faults_together.py.
