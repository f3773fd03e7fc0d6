# A running VM whose region was deleted passed for one that had been shut down

**Found by** the testers of monitoring and of the operator's tools.

**How it showed.** The guest had no bound until its next launch. The log said `guest_stopped`, planned, or `reference_broke` if the agent had reported once more in time. The guest's series ended, so nothing paged.

**Cause.** The daemon took a region's removal for the end of its guest.

**Fix.** It keeps a deleted region mapped until its agent has been silent for 5 s. If two more reports come, the guest keeps its series, and so pages, and the line becomes `region_deleted`. That costs a stopped VM's memory for 5 s.

No such reports come if the daemon was down at the deletion, or the VM is paused. So the daemon also reads the hook's records of libvirt's VMs, at its start and after a guest has left.
The hook deletes a record before its region. A VM that has the one and not the other keeps its series until its end, and its line is `region_deleted`. If the daemon never had the region, the status is absent, which pages after 5 minutes.

**Open** in those two cases, and from the daemon's next start, for a VM that libvirt did not launch. Its owner deletes the region after a shutdown too, and both leave the same folder. Only root could see, through /proc, that QEMU still has the file, and the daemon is not root.

**Tests.** `test_a_region_that_is_deleted_under_a_running_guest_is_no_shutdown`, in tests/cli/test_gaps_in_the_record.py, and `test_a_launched_vm_whose_region_is_deleted_has_not_stopped`, in tests/cli/test_true_causes.py. The one after the first is expected to fail.
