# Root's agent and daemon follow a lesser user's links in the state folder

**Found by** the tester of the fixes to root's programs, in a reading of every open in the store and the agent.

**Promise.** A privileged program follows no link that a lesser user controls. The packaged units are not exposed: the daemon is not root, and the agent's folder is root's.

**How it showed.** An agent ran as root with a `--state` that another user owned. That user had made `last-page` a link to a file of root's, and the agent wrote its note over that file. With such a user's link in place of the folder itself, agent and daemon each made their database in a folder that only root could enter. With no links nothing outside changed.

**Cause.** `BootNote` writes with `std::ofstream`, and the store goes by plain paths. By reading, the same holds for `failed-assumptions.next`, and the store waits for `calibration.lock`, which the folder's owner can hold.

**Fixed in part.** `last-page` and `failed-assumptions` are written in a held folder, through no link, and only if the file has one name.

**Open.** The store still goes by plain paths, and nothing has been tried there. `SQLITE_OPEN_NOFOLLOW` would also refuse root's own links on the way to the folder, so its thread should work in a held folder instead.

**Test.** `test_roots_agent_writes_through_no_link_in_its_state_folder`, in tests/host/test_lesser_users.py, shows the fix. The one after it is expected to fail.
