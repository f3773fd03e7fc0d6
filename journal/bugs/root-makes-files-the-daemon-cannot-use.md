# A folder or file that root made first kept the daemon from starting

**Found by** the tester of the VMs and the tester of the guards.

**How it showed.** A VM that started before the daemon left a folder of root's. A process's agent that root started left root's `daemon.lock`. The daemon then exited 3 at every start.

**Cause.** The hook made a missing folder as the caller, and the agent made its files under its own user.

**Fix.** Root makes a missing folder for the daemon's user, who is the owner of /var/lib/cotime-host or else `cotime`, with mode 0700, as the package does. Each entry is given to the folder's owner before it gets its name.

**Tests.** `test_a_folder_that_root_makes_is_the_packaged_daemons` and `test_an_agent_of_roots_keeps_no_daemon_out`, in tests/daemon/test_lesser_users.py.
