# `provision --remove` deletes a region that is in use

**Found by** the tester of the operator's tools.

**How it showed.** It removed the region of an application whose agent was down. And run by the folder's owner, it removed that of another user's QEMU.

**Cause.** It looked only at open descriptors, and a handle keeps just a mapping. A process that it could not look into counted as having none.

**Fix.** It searches mappings too. A user other than root is also refused if the region is open to a group, or if an agent reports in it.

**Open** for such a user if the QEMU is root's own, so that it needs no group, and no agent reports in it. A lease would show another opener, but the daemon is always one. Refusing everybody but root would take the command from those who run all of cotime unprivileged. Neither was built.

**Tests.** `test_a_region_that_an_application_only_maps_is_not_removed` and the three after it, in tests/host/test_lesser_users.py. The last is expected to fail.
