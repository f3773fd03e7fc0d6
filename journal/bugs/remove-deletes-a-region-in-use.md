# `provision --remove` deletes a region that is in use

**Found by** the tester of the operator's tools.

**How it showed.** It removed the region of an application whose agent was down. And run by the folder's owner, it removed that of another user's QEMU.

**Cause.** It looked only at open descriptors, and a handle keeps just a mapping. A process that it could not look into counted as having none.

**Fix.** It searches mappings too. Whoever cannot see every process, root in a container included, also [asks for a lease](../who-has-a-region.md), through the daemon if one runs. With no answer it refuses.
A first fix went by the file's group and by an agent's reports, and missed root's own idle QEMU. Both rules are gone.

**Tests.** `test_a_region_that_an_application_only_maps_is_not_removed` and the three after it, in tests/host/test_lesser_users.py.
