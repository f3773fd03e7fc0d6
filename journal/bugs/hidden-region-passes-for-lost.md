# A region that a program hides after opening passes for a lost one

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** A program opened the clock, and then mounted a tmpfs over the folder of regions in a mount namespace of its own. Agent and daemon were killed. It had 928 readings of 2,000 that were not SYNCED, before the time that `cotime_synced_until` had given.
It had none with the daemon alive, with no mount, after a `chroot`, or on 0.4.0. Nothing had been lost.

**Cause.** The [look for lost files](synced-on-lost-files.md) takes `ENOENT` for a loss if the root is the same as at the opening. A new mount namespace has the same root.

**Suggested fix.** Also compare the mount namespace, or ask a descriptor of the file for its count of links. The first misses a real loss in such a program, as after a `chroot`.

**Test.** `Order.AHandleThatHidesItsRegionStaysSyncedInADoubleOutage`. Open.
