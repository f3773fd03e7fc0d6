# A VM that started with a blank device gets no clock from a restore

**Found by** the tester of the roll-out.

**How it showed.** A VM started while /dev/shm was full. After that was mended, a save and a restore gave it a region, and `cotime vms` said "vouched for". The guest never had a bound.

**Cause.** The blank lacked the description of the namespace. A guest reads that once, at its boot, and without it makes a plain disk in place of /dev/dax.

**Fix.** The hook describes the blank too. The region's own pages stay zero, so no guest trusts them.

**Where else.** QEMU makes a blank of its own if the hook is missing or broken, and nothing of ours can describe that. The guest cannot probe again either, since unbinding the driver flushes, which never ends after a restore.
`cotime vms` says that no agent has used that VM's region, and the agent's refusal now asks for a reboot.

**Test.** `Hook.ABlankPmemDeviceIsDescribedAsARegionIs`.
