# A new container under an old name waits for consent

**Found by** the tester of the core, when the [bequest](../bequest.md) was new.

**How it shows.** A container is made anew with the name and the page's path of an earlier one, after the host's time has gone back. It starts at the old clock's time with no bound, until `cotime new-epoch`.

**Cause, and why it stays open.** Its agent finds an empty folder, and a region with a bequest of this boot. So does one whose folder was deleted under running applications, and that one must not set their clock back.
Deleting the guest's region with its container avoids it, and so does a boot id of the container's own.

**Test.** `Identity.ANewContainerUnderAnOldNameOwesNothingToTheOldClock`, which is expected to fail.
