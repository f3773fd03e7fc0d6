# A VM that was launched with a blank device had no series, so nothing paged

**Found by** a tester of the operator's tools, while looking for others of [the same kind](refused-region-passes-for-a-shutdown.md).

**How it showed.** With 16 MiB of shared memory, the hook could not make a VM's region, and let it start with a blank device. Such a VM has no clock until its next launch.
The metrics did not have it, so `CotimeGuestHasNoAgent` could not fire. With 100 MiB it was there, as absent.

**Cause.** The daemon passed over a launch's record that had no guest's name. And it read the records only at its start, or after a guest had left.

**Fix.** A VM that has started is shown under the name that its region was to have. The daemon reads the records every 5 s as well.

**What it cannot show.** A launch that failed before it had chosen a name belongs to no folder, and one whose hook did not run has no record. `cotime vms` and the doctor name both, since they ask libvirt.

**Test.** `test_a_vm_that_was_launched_with_a_blank_device_has_a_series`, in tests/tools/cli/test_true_causes.py.
