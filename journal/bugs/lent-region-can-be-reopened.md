# An application with the agent's user id could write to the region that it was lent

**Found by** the tester of the guards.

**How it showed.** A sandboxed root process with no capability opened its lent descriptor again through `/proc`, for writing, and hid a marker. Another application was then SYNCED and 198 µs wrong.

**Cause.** Such an opening is checked only against the file's owner and the mount that the descriptor came through.

**Fix.** The agent opens what it lends through a detached mount that is read-only and opens no device. With no capability, a child in a new user namespace does that. The agent's unit therefore allows user and mount namespaces, which it did not before.

**With no such mount,** the kernel has no other way to keep a file's owner from it: the owner can change its mode through the descriptor. The agent then keeps the file back from root, its own user, the owner, and whoever the group or the mode lets write.
A further user or group that somebody has named in the file's access control list is not looked for.

**Tests.** `Sandbox.WhatIsLentCannotBeOpenedAgainForWriting`, `Sandbox.AnAgentThatMayMakeNoMountLendsOnlyToThoseWhoCannotWrite`, and `test_what_the_packaged_agent_lends_cannot_be_opened_again_for_writing` in tests/packaging/test_units.py.

**Why nothing else closes that case.** Readers must see the host's marker in the very page that the host writes, so a sealed copy will not do, and a file in /dev/shm takes no seals. The flag "immutable" would shut out the host too.
Giving the file to another user needs a privilege, and an agent with none has only its own id to give. That leaves lending nothing to the agent's own user. We first refused that for its cost: an application that runs as root in a container of its own, beside such an agent, can no longer open the clock. But it fails at once and says so, where the other choice lets it mislead its neighbours. One that can reach the region by its path never borrows, and is not affected.
