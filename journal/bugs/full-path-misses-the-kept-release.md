# A program that names the library's full path misses the kept release

**Closed in 0.8.0,** which keeps no earlier release in service, and [refuses to install](../upgrades-from-0.7.0.md) in an unfinished upgrade. The code and the tests that are named below are gone.

**Found by** the work on [sandboxes](sandbox-misses-the-kept-release.md).

**How it shows.** While 0.5.0 is kept, `cotime_open` fails in a program that loads `/usr/lib/x86_64-linux-gnu/libcotime.so.0` by that name. Its message says to finish the upgrade.

**Cause.** The kept library is offered through the loader's search, and a full path makes none.

**Open.** Load it as `libcotime.so.0`, or finish the upgrade.

| option | outcome |
|---|---|
| Link the library with the kept one as its auxiliary filter | Built. `cotime_open` then came from 0.5.0, but `cotime_is_member` from the new library. A program that uses a later call would hand it a handle of another layout, where it is now refused. Every program would also look under /run for a library, for good |
| Point that name at the kept library | The next `ldconfig` points it back, and a reboot could not undo it on a read-only /usr |
| Mount the kept library over the new one | dpkg cannot replace a file that is mounted over |

**Test.** The last check of `test_every_application_gets_the_kept_release_if_0_6_0_began`, in tests/packaging/test_unfinished_upgrades.py, is expected to fail.
