# A running VM whose region was deleted passed for one that had been shut down

**Found by** the testers of monitoring and of the operator's tools.

**How it showed.** The guest had no bound until its next launch. The log said `guest_stopped`, planned, or `reference_broke` if the agent had reported once more in time. The guest's series ended, so nothing paged.

**Cause.** The daemon took a region's removal for the end of its guest.

**Fix.** It keeps a deleted region mapped until its agent has been silent for 5 s. If two more reports come, the guest keeps its series, and so pages, and the line becomes `region_deleted`. That costs a stopped VM's memory for 5 s.

**Open** where the daemon sees no such reports: it was down at the deletion, or the VM was paused for those 5 s. A new daemon cannot reach the file, which only root can open through /proc. Untried: for a VM under libvirt, it could read the hook's record of the launch, as `cotime vms` does.

**Tests.** `test_a_region_that_is_deleted_under_a_running_guest_is_no_shutdown`, in tests/cli/test_gaps_in_the_record.py. The one after it is expected to fail.
