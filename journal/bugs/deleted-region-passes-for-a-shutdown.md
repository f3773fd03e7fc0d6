# A running VM whose region was deleted passed for one that had been shut down

**Found by** the testers of monitoring and of the operator's tools.

**How it showed.** The guest had no bound until its next launch. The log said `guest_stopped`, planned, or `reference_broke` if the agent had reported once more in time. The guest's series ended, so nothing paged.

**Cause.** The daemon took a region's removal for the end of its guest.

**Fix.** It keeps a deleted region mapped until its agent has been silent for 5 s. If two more reports come, the guest keeps its series, and so pages, and the line becomes `region_deleted`. That costs a stopped VM's memory for 5 s.

No such reports come if the daemon was down at the deletion, or the VM is paused. So the daemon also reads the hook's records of libvirt's VMs, at its start and after a guest has left.
The hook deletes a record before its region. A VM that has the one and not the other keeps its series until its end, and its line is `region_deleted`. If the daemon never had the region, the status is absent, which pages after 5 minutes.

For a VM that libvirt did not launch, a daemon that was down at the deletion has no evidence either way. Its owner deletes the region after a shutdown too, and both leave the same folder. It used to log a planned stop all the same.
It now logs `guest_missing`, which is not planned, whenever it did not see the guest leave. That also covers a `region_deleted` that goes on into the next daemon's time.

| option that lost | why |
|---|---|
| The agent says goodbye in its region | The region is what has gone, so the next daemon cannot read it. A save or a move has no goodbye either, and would turn unplanned |
| Look through /proc for a process that still maps the file | Only root may, and the daemon is not root |
| Keep the cause `guest_stopped`, and only clear `planned` | The line would still say that the guest was shut down |

**A paused VM that libvirt did not launch** leaves the same bytes and the same folder as one that was saved, and we first took that for a proof. But it still maps the file, which [a lease shows](../who-has-a-region.md).
The daemon now says nothing of a deleted region while anybody has it, and after a second logs `region_deleted`. The second allows for a command such as `status`. On an overlay, or for another user's file, the kernel gives no lease, and the line is still `guest_stopped`.
`test_a_paused_vm_with_no_record_of_its_launch_has_not_stopped` shows it.

**Tests.** `test_a_region_that_is_deleted_under_a_running_guest_is_no_shutdown` and `test_a_region_that_is_deleted_while_the_daemon_is_down_is_no_shutdown`, in tests/tools/cli/test_gaps_in_the_record.py, and `test_a_launched_vm_whose_region_is_deleted_has_not_stopped`, in tests/tools/cli/test_true_causes.py.
