# A load that fails is logged as a dropout

**Found by** a restore on another host whose stream stopped for 6 s after the memory, and then ended. Only the `nvdimm` carrier has it, which release 0.7.0 lacks.

The log no longer has the line, unless the receiving daemon starts during the load.

**How it showed.** The host that was to receive the VM logged an unplanned `reference_broke`, from its first look at the loaded region until QEMU ended. Its reference was fine, and the guest never ran there.
`cotime audit` called that time bad on this host. A live migration that is cancelled after the NVDIMM's pages have been sent should do the same, though the guest was SYNCED on its source. That was not run.

**Limit.** No time is called good, and no reading is affected. After a load that succeeds, the guest's own account replaces the line: with the same delay, the log had one planned `marker`.

**Cause.** QEMU copies the [saved region](../nvdimm-carrier.md) over the new one, and calls the watcher only when all memory has come. Meanwhile the daemon finds a report that says SYNCED, beside another host's timescale.
It raises an alarm and presumes a dropout, as it must for a guest of its own whose reference has changed.

**What we first thought.** The daemon would have to ignore the reports while QEMU is loading, and QEMU tells the watcher of no load's start.
[A second reader](../reviews/proofs-second-reading.md#the-rows-that-had-no-verdict-as-of-aa4235be) saw that it need not know that: the loaded region has the other host's announcement.

**Fix.** Before it writes its own announcement, and at each look of the event log, the daemon reads the one that is there. If that has another host's id or another boot's, it remembers the checksum of the report beside it.
The event log takes the region for blank until that report changes. Two conditions keep this from hiding a real dropout:

- It applies only while no guest has reported in that region on this host. A load over a guest that ran here is logged as before.
- It does not apply to what a daemon finds as it starts. The last daemon may have had another `identity`, and a guest with a dead agent would then pass for one that had stopped.

It has been run on a copy that the test makes, and not with a real QEMU.

**What remains.** A daemon that starts during the load still logs the line, by the second condition, and because the checksum is only in the last daemon's memory.
So does one that writes its announcement within the microsecond in which QEMU copies the region's first page.
While the load lasts, `cotime events` and `audit` can also show the dropout, since they add their own look at the region. Nothing stores that.
Left to try: hand the checksum to the next daemon, and go by the boot's id alone at a start.

**Tests.** They are in `tests/storage/events/test_loaded_region.py`. `test_a_daemon_that_starts_during_the_load_logs_no_fault_either` is expected to fail, and asserts that the audit calls no time good.
