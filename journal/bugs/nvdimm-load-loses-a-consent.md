# On `nvdimm`, a load loses the consent that was left for its launch

**Found by** [the design of that carrier](../nvdimm-carrier.md).

**How it shows.** `cotime new-epoch` on the host leaves a consent for the guest's next region. After a restore on `nvdimm` it is gone, and the guest waits in HOLDOVER until it is given again.

**Cause.** The consent is written into the new region, and its file is deleted. QEMU then copies the saved region over it, and the watcher wipes that.

**What is left to try.** Nothing was tried. The watcher could read the consent when QEMU connects, which is before the load, and write it again after the wipe.

**Test.** `Hook.AConsentThatWasLeftForALaunchOutlastsItsLoadOnAnNvdimm` in tests/hypervisor/hook_test.cpp, expected to fail.
