# A VM that started with a blank device gets no clock from a restore

**Found by** the tester of the roll-out.

**How it showed.** A VM started while /dev/shm was full. After that was mended, a save and a restore gave it a region, and `cotime vms` said "vouched for". The guest never had a bound.

**Cause.** The blank lacked the description of the namespace. A guest reads that once, at its boot, and without it makes a plain disk in place of /dev/dax.

**Fix.** The hook describes the blank too. The region's own pages stay zero, so no guest trusts them.

**Where else.** QEMU makes a blank of its own if the hook is missing or broken, as the tester of this fix showed. The guest cannot probe again, since unbinding the driver flushes, which never ends after a restore. We took that for the end of it, and asked for a reboot.
But the plain disk that the kernel has made can be mapped directly, which is how a real-time guest gets its region. So `mount-region` now takes any pmem disk that has the description by now. While the device is blank it fails, so that each try of the agent runs it again.
Having the hook's script write the description would not help where the script is missing too, as on a host with no package.

**Tests.** `Hook.ABlankPmemDeviceIsDescribedAsARegionIs`, and tests/packaging/test_blank_start.py on both kernels.

**Cost.** The agent's tries are 6 s apart, so that guest's first bound misses the 3 s: it came after 8 to 10 s under emulation, where it used never to come. Until it reboots, it shares the [limits of a restored real-time guest](restored-real-time-guest-hangs-at-its-end.md), as it did before.
