# A VM whose devices are unplugged passes for one with no region

**Found by** the tester of the fix for [devices that are plugged in again](replugged-device-is-blank.md).

**How it showed.** `cotime vms` said that the VM was attached after it started, and `status` listed it twice. `provision --remove` deleted its region, so it had no bound when the devices were back.

**Cause.** The first two went by the live definition, which has no devices then. The third went by open files, and QEMU has closed this one.

**Fix.** All ask the hook's record of the launch, which lasts until the VM ends.

**Where else.** The hook's own choice of names, and `cotime mark`, already went by those records.

**Test.** tests/packaging/test_replugging.py.
