# A VM that started with a blank device gets no clock from a restore

**Found by** the tester of the roll-out.

**How it showed.** A VM started while /dev/shm was full. After that was mended, a save and a restore gave it a region, and `cotime vms` said "vouched for". The guest never had a bound.

**Cause.** The blank lacked the description of the namespace. A guest reads that once, at its boot, and without it makes a plain disk in place of /dev/dax.

**Fix.** The hook describes the blank too. The region's own pages stay zero, so no guest trusts them.

**Where else.** QEMU makes a blank of its own if the hook is missing or broken, as the tester of this fix showed. The guest cannot probe again, since unbinding the driver flushes, which never ends after a restore. We took that for the end of it, and asked for a reboot.
But the plain disk that the kernel has made can be mapped directly, which is how a real-time guest gets its region. So `mount-region` now takes any pmem disk that has the description by now. While the device is blank it fails, so that each try of the agent runs it again.
Having the hook's script write the description would not help where the script is missing too, as on a host with no package.

**A slow first bound.** That guest's first bound then came 8 to 10 s after the restore, under emulation. Each try of the agent waited 5 s for drivers that had already done all they would, and `mount-region` runs only between tries.
The agent no longer waits for a device that is a plain disk. In one run on each kernel, it was up after 3.2 and 3.4 s, and a bound took 6.8 s if the guest's one CPU was kept busy.
At most 1.2 s of that is the timer between tries. The rest is the emulator running the script and starting the agent, which we could not time on hardware.

**Tests.** `Hook.ABlankPmemDeviceIsDescribedAsARegionIs`, `Devices.AStartDoesNotWaitForAPmemDeviceThatIsAPlainDisk`, and tests/packaging/test_blank_start.py on both kernels.

**Cost.** While its device is blank, a guest tries again after a second, as one with no device does. That takes half of an emulated CPU. Until it reboots, it shares the [limits of a restored real-time guest](restored-real-time-guest-hangs-at-its-end.md), as it did before.
