# systemd started neither program while a moved state folder gave errors

**Found by** the tester of the fixes to the packages, with the packages in an emulated VM.

**How it showed.** The unit had `state = "/var/moved"` and `ReadWritePaths=-/var/moved`, as the sample settings advised. A FUSE file system that fails every request was mounted there.
Each start of the agent, and of the daemon, ended with `226/NAMESPACE` until it was unmounted. The same fault on the unit's own folder stops no start.

**Cause.** The dash excuses only a folder that does not exist. [The link that stands for a folder only if it answers](failed-disk-blocks-a-start-under-systemd.md) was made for the unit's own folder alone.

**Fix.** The sample settings advise an `ExecStartPre=` that points that link at the moved folder, if it answers. It runs the unit's own script. A drop-in that was written by the earlier advice has to be changed by hand.

| option that lost | why |
|---|---|
| Advise `Environment=STATE_DIRECTORY=` | The unit would give that folder and all that it holds to its user |
| Have the unit ask the program for its `state` | It would need no drop-in, but an old one would block the start all the same |

**Test.** `test_a_state_folder_that_is_moved_as_advised_may_fail_or_be_restored`, in tests/packaging/test_unit_bugs.py. It takes its line from the sample settings.
