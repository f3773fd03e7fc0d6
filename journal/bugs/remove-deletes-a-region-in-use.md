# `provision --remove` deletes a region that is in use

**Closed in 0.8.0,** which [runs beside no daemon of 0.6.0](../upgrades-from-0.7.0.md). Beside 0.7.0's, the folder's owner removes a free region: see tests/packaging/test_mixed_tools.py, which replaces the expected failure below.

**Found by** the tester of the operator's tools.

**How it showed.** It removed the region of an application whose agent was down. And run by the folder's owner, it removed that of another user's QEMU.

**Cause.** It looked only at open descriptors, and a handle keeps just a mapping. A process that it could not look into counted as having none.

**Fix.** It searches mappings too. Whoever cannot see every process, root in a container included, also [asks for a lease](../who-has-a-region.md), through the daemon if one runs. With no answer it refuses.
A first fix went by the file's group and by an agent's reports, and missed root's own idle QEMU. Both rules are gone.

**What the fix costs, and is open.** A daemon of 0.6.0 gives no answer. So until the host's daemon has been upgraded too, only root can remove a region, where 0.6.0's tool let the folder's owner. The packages restart the daemon as they install it.

No rule can serve both cases. That daemon has every region open for writing, so the kernel refuses a lease whether or not root's paused QEMU has it too. The owner cannot look into that QEMU, which writes nothing. To remove the free region is to remove that one, and we would rather refuse.
We tried renaming the region for a moment, so that the daemon would let go and a lease could tell. It still had the file after 5 s, and it took the bound from the guest that was using it.

**Tests.** tests/packaging/test_last_daemon.py is expected to fail. `test_a_region_that_an_application_only_maps_is_not_removed` and the three after it, in tests/daemon/test_lesser_users.py.
