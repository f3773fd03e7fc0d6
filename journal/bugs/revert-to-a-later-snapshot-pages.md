# A revert to a later snapshot of the same boot pages for old faults

**Found by** the tester of the clients, on the programs of 0.8.0.

**How it shows.** An emulated VM saved its state before an unmarked pause, and again after it. It went back to the first state. When the alerts for that pause had ended, it loaded the second. A real Prometheus on the shipped rules then raised `CotimeGuestDroppedOut` and `CotimeGuestFoundWrong`, both critical, for a fault of 334 s before. A VM that loaded the second state both times paged nobody.

**Cause.** The counts are in the guest's memory, so they rose from 0 to 1 under the same boot id. Since [the fix for a revert to an earlier snapshot](revert-to-a-snapshot-pages.md) the rules ignore a fall, but they still take each rise for a new fault. The metrics of age were right, and the rules let those overrule a rise only after a change of boot. By reading, `CotimeGuestAssumptionFalse` has the same fault.

**Not tried.** The age could decide wherever it has a series. A contradiction has no age, so its warning would remain.

**Test.** `test_reverts_within_one_boot_page_for_no_old_fault`, in tests/monitor/test_rules.py, is expected to fail when the counts fall and return.
