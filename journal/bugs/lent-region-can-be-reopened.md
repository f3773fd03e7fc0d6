# An application with the agent's user id could write to the region that it was lent

**Found by** the tester of the guards.

**How it showed.** A sandboxed root process with no capability opened its lent descriptor again through `/proc`, for writing, and hid a marker. Another application was then SYNCED and 198 µs wrong.

**Cause.** Such an opening is checked only against the file's owner and the mount that the descriptor came through.

**Fix.** The agent opens what it lends through a detached mount that is read-only and opens no device. With no capability, a child in a new user namespace does that. The agent's unit therefore allows user and mount namespaces, which it did not before.
A detached mount can be made read-only only since Linux 5.12. Where that fails, the child binds the file over itself in a mount namespace of its own, opens it, and remounts it. So the unit also allows `mount`. That was tested with the newer calls filtered out, not on an older kernel.

**Still open** for an agent that may make no such mount. The kernel has no other way to keep a file's owner from it: the owner can change its mode through the descriptor. Applications must then run as another user.

**Tests.** `Sandbox.WhatIsLentCannotBeOpenedAgainForWriting`, whose last case is expected to fail, and `test_what_the_packaged_agent_lends_cannot_be_opened_again_for_writing` in tests/packaging/test_units.py.

**Why nothing else closes that case.** Readers must see the host's marker in the very page that the host writes, so a sealed copy will not do, and a file in /dev/shm takes no seals. The flag "immutable" would shut out the host too.
Giving the file to another user needs a privilege, and an agent with none has only its own id to give. That leaves lending nothing to the agent's own user. It would stop every application in a container that runs as root beside such an agent, and protect nobody where that user can reach the region by its path or by the agent's /proc.

**That was built after all, and undone.** The agent kept the file back from root, its own user, the owner, and whoever the mode let write. The tester of that change saw whom it would stop.
The read-only mount then took Linux 5.12, cotime supports 4.18, and the packaged agent is root. So on every guest with an older kernel, each root service with `PrivateDevices=yes` and each ordinary container would have lost its clock at the upgrade. That is worse than the bug.
