# A restart of the daemon takes a running VM with a deleted region out of the metrics

**Found by** the tester of the operator's tools.

**How it shows.** An emulated VM from `cotime provision` lost its region, and a daemon that is not root was restarted. The VM stayed in HOLDOVER, but had no series any more, so its critical alert would end. Root's `status` and `doctor` still named it.

**Cause.** The new daemon cannot read other users' processes, so it knows only that some VM's region is lost. That reaches the audit, but no metric. A VM that libvirt launched is known by its launch record.

To this daemon, a VM that runs on looks just like [one that has ended](ended-vm-keeps-its-host-unknown.md), and the trial with a lease that is recorded there failed.
So a series for it would also page for a VM that was shut down, until root runs a command.

**Fix.** The doubt has a series of its own, `cotime_host_lost_vm`, and the alert `CotimeHostLostVm`. It ends once root, or the libvirt hook, finds that nobody has the region.

**Test.** `test_a_vm_whose_region_was_deleted_stays_in_the_metrics_through_a_restart` in tests/daemon/test_guests_without_regions.py.
