# A real-time guest that is saved while it mounts its region gets no clock

**Found by** the second tester of the VMs.

**The promise.** A VM may be saved or moved while it boots.

**How it showed.** The VM was saved and restored just after `mount-region` had made its working folder. In 3 runs of 3 the guest had no clock, and `cotime vms` said that no agent had used the region.
`dd` was stuck in `virtio_pmem_flush`, where no signal ends it, and `cotime-guest.service` waited for the unit. A reboot then took about three minutes. A guest that was saved just after the mount had a bound. The window is about 3 s of each boot under emulation.

**Cause.** `mount-region` looks for [a restore](restore-during-boot-leaves-no-clock.md) once, and then writes to the device with `conv=fsync`. A restore after that look kills the queue, so the flush is never answered. It also brings a device without what has been written so far.

**Fix.** The mount no longer uses the queue at all. Direct writes alone would only have moved the hang: the script bound the disk raw to write over the host's description, and had to unbind it to get DAX, which flushes too.
Reading `nd_dax_probe` showed a second way past the description. The kernel does not look for one in a namespace whose `holder_class` is `pfn`, and unlike `force_raw`, that keeps DAX.
So the disk is bound once, written with `oflag=direct` around the description, and mounted. Saving the description and putting it back went, and so did reviving the queue before the mount.

The write to `holder_class` takes effect and then fails with ENXIO, since this kind of namespace has no label to store it in. The script reads it back.

A restore can still take away what has been written. So the first page is compared with the image after the mount, and the whole is done again if it differs.

**Tests.** In tests/packaging/test_real_time_limits.py, `test_a_guest_that_is_restored_while_it_mounts_its_region_gets_a_clock` restores just before the first write.
`test_a_file_system_that_restores_take_away_during_the_mount_is_written_again` does so after the writes, and again when ext4 is mounted, in lockdown.
