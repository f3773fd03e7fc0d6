# An application that restarts misses the kept release

**Found by** the tester of the roll-out.

**How it showed.** While 0.5.0 was kept, `cotime_open` failed in a sandbox that had only `/run/cotime` of /run, and in a program with the system's folder in `LD_LIBRARY_PATH`.

**Cause.** The earlier library was offered only through the loader's cache, by way of `/run/cotime-kept`. Whoever missed either got the new one.

**Fix.** A second link lies in `/run/cotime`. Debian 12's loader searches the subfolders `tls` and `x86_64` of any folder first, so each gets a link to the library by one of the two. Python's path has both.
The tester of the fix found that the tool knew only the first link, and that the second went with a lost folder. The tool tries both now, and each start of the unit makes the second again.
These dangle once /run is empty, so a reboot finishes the upgrade even if nothing can be deleted from /usr. A diversion, or a copy under a higher version, would have to be undone at that boot.

The same tester found that none of this was made if 0.6.0 had begun the upgrade. The copy and the ways to it are two steps now, and an upgrade from 0.6.0 repeats the second.

It does not reach a program that loads the library by [its full path](full-path-misses-the-kept-release.md). And glibc 2.37 no longer searches those subfolders, which matters when the packages move to a later Debian.

`cotime-wait.service` failed meanwhile too, since 0.5.0's tool has no `wait`. Nothing that ran before can need it, and the guide now says to wait with it.

**Test.** `test_every_application_gets_the_kept_release_until_the_command_that_finishes`, in tests/packaging/test_guide_steps.py, and the first of test_unfinished_upgrades.py.
