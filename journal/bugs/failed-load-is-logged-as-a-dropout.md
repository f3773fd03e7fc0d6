# A load that fails is logged as a dropout

**Found by** a restore on another host whose stream stopped for 6 s after the memory, and then ended. Only the `nvdimm` carrier has it, which release 0.7.0 lacks.

**How it shows.** The host that was to receive the VM logs an unplanned `reference_broke`, from its first look at the loaded region until QEMU ends. Its reference was fine, and the guest never ran there.
`cotime audit` calls that time bad on this host. A live migration that is cancelled after the NVDIMM's pages have been sent should do the same, though the guest was SYNCED on its source. That was not run.

**Limit.** No time is called good, and no reading is affected. After a load that succeeds, the guest's own account replaces the line: with the same delay, the log had one planned `marker`.

**Cause.** QEMU copies the [saved region](../nvdimm-carrier.md) over the new one, and calls the watcher only when all memory has come. Meanwhile the daemon finds a report that says SYNCED, beside another host's timescale.
It raises an alarm and presumes a dropout, as it must for a guest of its own whose reference has changed.

**What is left to try.** The daemon could ignore the reports in an NVDIMM's region while QEMU is loading. It cannot learn that from the region, all of which is overwritten, and QEMU tells the watcher of no load's start.

**A second reader** [found one thing left to try](../reviews/proofs-second-reading.md#the-rows-that-had-no-verdict-as-of-aa4235be): going by the host that the loaded announcement names.

**Test.** `test_a_load_that_is_given_up_logs_no_fault_on_the_host_that_was_to_receive_it` is expected to fail. It makes QEMU's copy by hand, and asserts that the audit calls no time good.
