# The daemon's user cannot provision once root has

**Found by** the tester of the fixes to root's programs. 0.4.0 does not have it.

**Promise.** `provision --group` lets that group open the files, and `--remove` deletes the region. The manual shows the command as root's, but the folder's owner could always run it.

**How it showed.** After root had provisioned one guest, these failed for the daemon's user with exit code 3. All worked when that user had provisioned the first guest too.

| command | result |
|---|---|
| `provision NEW --group GROUP` | It cannot change the ring's list, even if the group is on it |
| `provision OLD --remove` | It deletes the region, and then fails at the alias. That name cannot be provisioned again but by root |
| `provision NEW` | It exits 0, but leaves a link `cotime-ring~HEX` in /dev/shm that only root can delete |

**Cause.** Root now takes over each file that it gives an alias, and the ring is shared by all guests. Only a file's owner may change its list, or delete its name in a sticky folder.

**Fix.** A list that has the entry, and an alias that is right, are left alone. What needs root is refused before the region is touched: `--remove` goes for the alias first, and no draft is linked that its maker could not delete.

**Cost.** Only root can remove a guest that root provisioned, or let a new group use a ring that root has taken over.

**Test.** `test_the_daemons_user_provisions_for_the_same_group_after_root` and the one after it, in tests/daemon/test_lesser_users.py.
