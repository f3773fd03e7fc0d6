# An application with the agent's user id could write to the region that it was lent

**Found by** the tester of the guards.

**How it showed.** A sandboxed root process with no capability opened its lent descriptor again through `/proc`, for writing, and hid a marker. Another application was then SYNCED and 198 µs wrong.

**Cause.** Such an opening is checked only against the file's owner and the mount that the descriptor came through.

**Fix.** The agent opens what it lends through a detached mount that is read-only and opens no device. With no capability, a child in a new user namespace does that. The agent's unit therefore allows user and mount namespaces, which it did not before.

**Still open** for an agent that may make no such mount. The kernel has no other way to keep a file's owner from it: the owner can change its mode through the descriptor. Applications must then run as another user.

**Tests.** `Sandbox.WhatIsLentCannotBeOpenedAgainForWriting`, whose last case is expected to fail, and `test_what_the_packaged_agent_lends_cannot_be_opened_again_for_writing` in tests/packaging/test_units.py.
