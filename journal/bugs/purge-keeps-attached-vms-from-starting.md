# After a purge, AppArmor keeps an attached VM from starting

**Found by** the fixer of [the leftover hook](leftover-hook-refuses-restores.md), while looking for more of its kind.

**How it showed.** By reading. The test of an emulated host already shows that a confined VM fails with "Permission denied" while the package's rule is not in force, and a purge removes that rule.

**Cause.** libvirt leaves the device's file out of the VM's profile, since only an argument to QEMU names it.

**Fix.** The purge looks through libvirt's definitions, running VMs, managed saves and snapshots. For each device that it finds, it leaves a rule for that one name. Keeping the general rule for good was the other option, which would leave every purged host's confinement wider than it was. Definitions and saves in the user's own files cannot be found, so the manual has them dealt with first.

**Test.** The end of the test in tests/packaging/test_host_boot.py.
