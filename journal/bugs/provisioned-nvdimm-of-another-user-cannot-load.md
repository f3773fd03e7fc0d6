# An NVDIMM that was provisioned for another user's QEMU could never be restored

**Found by** the tester of the packages and launches.

**How it showed.** The VM started and was saved. Each load failed with `this QEMU is not seen to have the region`.

**Cause.** The watcher looked for the region among QEMU's open files, which a plain user may not read.

**Fix.** That look guards against a second launch that comes between QEMU's connection and its opening of the file. Such a launch deletes a provisioned region, which the watcher sees by its name. So where it can see none of QEMU's files, and nothing is vouched for, the name is enough.

**Cost.** None.

**Test.** `test_a_plain_user_provisions_an_nvdimm_that_another_users_qemu_can_load` in tests/packaging/test_launch.py.
