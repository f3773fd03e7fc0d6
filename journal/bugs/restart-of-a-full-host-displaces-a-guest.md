# A restart of a full host gave a running guest's place away

**Found by** the tester of crowds, with 4,097 regions.

**How it showed.** After a restart the region that had been refused was served, and the only running guest was not. The standby dropped it too, and it stayed in HOLDOVER.

**Cause.** A new daemon admitted regions in the order of their names.

**Fix.** If there are too many, it first admits those in which the last daemon had announced a port under their own name. A copy of another guest's region has that guest's announcement, so it does not count. For the same reason such a copy can no longer take its original's port at a restart, which the standby would still be serving.

**Cost.** A start with too many regions opens each twice.

**Test.** The cases of `Restart` in tests/daemon/region_folder_test.cpp.
