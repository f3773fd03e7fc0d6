# Root's agent and daemon follow a lesser user's links in the state folder

**Found by** the tester of the fixes to root's programs, in a reading of every open in the store and the agent.

**Promise.** A privileged program follows no link that a lesser user controls. The packaged units are not exposed: the daemon is not root, and the agent's folder is root's.

**How it showed.** An agent ran as root with a `--state` that another user owned. That user had made `last-page` a link to a file of root's, and the agent wrote its note over that file. With such a user's link in place of the folder itself, agent and daemon each made their database in a folder that only root could enter. With no links nothing outside changed.

**Cause.** `DiskNote` writes with `std::ofstream`, and the store goes by plain paths. By reading, the same holds for `failed-assumptions.next`, and the store waits for `calibration.lock`, which the folder's owner can hold.

**The same mistake elsewhere,** by reading. The agent made, renamed and removed the clock's files by plain paths, and mapped `PATH.last` for writing through a link. So did the guest's sleep hook with its notice. The modes of the three sockets were set by name, after the bind.

**Fix.** `HeldFolder` walks to a folder, and keeps it if a lesser user has a say in it or in the way to it. The store, the notes, the page's owner and the sockets then work through that descriptor, and use only plain files there. A socket's mode is set through a descriptor of the socket's own file. A folder that is root's alone keeps its plain path, so root's own links in it still work. Whoever holds `calibration.lock` only makes saves go to deposits.

SQLite spells out `/proc/thread-self/fd/N` and opens the result by name, which would undo the holding. `SQLITE_OPEN_NOFOLLOW` refuses such a name altogether. So a copy of its driver takes the name as it is, and opens each file with `O_NOFOLLOW`.

Taking the folder's owner as the thread's file system user was weighed. It would make every link harmless, but locks root out of its own earlier files there.

**Tests.** Those named `test_roots_agent_*` and `test_roots_store_*` in tests/daemon/test_lesser_users.py. The swap between a socket's bind and its mode lasts microseconds, and no test hits it.
