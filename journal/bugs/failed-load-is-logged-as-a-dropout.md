# A load that fails is logged as a dropout

**Found by** a restore on another host whose stream stopped for 6 s after the memory, and then ended. Only the `nvdimm` carrier has it, which release 0.7.0 lacks.

**Fixed.**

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

**A daemon that starts during the load** still logged the line at first, by the second condition. `cotime events` and `audit` showed it too, since they add their own look at the region.
We had meant to hand the checksum to the next daemon, but that would not help a load that came with no daemon running.
The report itself is enough: it says SYNCED on a timescale that this host has not had in this boot, and the host never saw that guest SYNCED. Daemon and commands now take such a region for blank. A dead agent of this host's is on a timescale that `last-timescales` lists, so it is logged as before.

A guest that was saved in a dropout brings a report that is not SYNCED. A daemon that starts during that load lists this dropout, which is a real one.

**Tests.** They are in `tests/storage/events/test_loaded_region.py`.
