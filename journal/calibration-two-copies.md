# When a calibration is acknowledged

**Superseded in part** by [one order for calibration records](calibration-order.md). A save still needs both copies, but records are ranked by date, and each disk is flushed twice.

**Problem.** An acknowledged record must survive either disk coming back empty, old, damaged or cloned. A disk that was rolled back
looks perfectly healthy, so nothing on it can reveal the loss.

**Acknowledging.** Two rules were weighed, on paper only.

| Rule | Gain | Loss |
|---|---|---|
| After the guest's flush; copy to the host later | Saves work without a daemon | A wipe before the copy loses an acknowledged record, and its version is then used twice |
| After both flushes | One argument covers every single-disk fault | No save while the daemon is down or either disk is full |

We took the second. Without a daemon there are no new samples, so there is little to save. The two flushes run side by side.

**Showing.** The same argument binds `show`: it may answer only after hearing from both copies. With the daemon dead, the receipt that
it left in the region stands for its copy, since every acknowledgement passed through that mailbox. With no receipt either, `show`
exits 3 rather than print a version that may be old. The guest's record is still adopted, since a guess promises nothing.

**State, not messages.** Each side keeps its mailbox saying what it has, and rewrites it whenever it differs. Restarts, new regions and
scribbles therefore need no code of their own. A failed save can leave two different records with one version. The daemon never takes
a second record of a version, so its own wins the tie.

**Evidence.** `two_copies_test.cpp` steps the real reconciler, host replica and SQLite files through random restarts, power cuts with torn sectors,
and every fault on one disk at a time: 40 seeds of 800 steps. It passed on its first run, and once with 1,500 seeds. So did the first live simulation (12 guests, 30 s,
7 power cuts aimed at saves, 42 disk faults, 458 checks).

**What we missed.** The agent reads its disk on another thread, so the record can arrive after the first round. The estimator at first took a stored
frequency only before its first sample, so `started_from` could name a record whose frequency had been dropped. We found that by reading
the estimator, not by a test, since two rounds outweigh the guess anyway. It now also takes one that comes a few rounds late.

**Whose record.** Each store first kept one record a region. So a stranger that used a guest's name for 3 s destroyed the owner's record, and a
visit to another host replaced the guest's values for its own. We could key the table by (region, guest, host), but then 0.2.0 could not read it, and a guest
that poses as ever new ones could fill the disk. Instead the table stays as it was, and a second one holds the last 16 records that each region displaced.
An agent also used to adopt any record of its own before it had seen a daemon, which after a migration is another host's. It now waits, and looks 20
times a second until then, since a guess is of no use once the guest is SYNCED.

**Not reopening.** Reading the database every second cost 24 agents 1.3% of a core. They now compare the files' inode, size and time with those taken
before the last read. The first version took that for enough, and a test that wiped the folder just after the first save failed: the files were missing
both before and after. So a sync that changed anything, or came within a timestamp's grain of a change, is always followed by one more.

**Left open.** If both disks lose a record within the second that a repair takes, it is gone, and nothing can tell.

## When a copy is out of reach

| Situation | `save` | `show` |
|---|---|---|
| A disk is slow | Waits, up to 40 s | Answers; just after a start, once that disk has flushed |
| A disk hangs or is frozen | Fails after 40 s | As for a slow disk |
| A disk is full or failing | Fails, and names the disk | Answers; fails if it knows no record and the failing disk may hold one |
| The daemon is down | Fails after 2 s | Answers, using what the daemon last left in the region |
| The daemon has not run since the region was made | Fails after 2 s | Fails after 2 s, since the guest's copy may be old |
| Both disks lose the record before either is repaired, or the guest loses its disk and moves to another host | Versions go on from what is left | Shows what is left |

A failed save is retried in the background, so its record may become durable later. Time is served in all of these cases:
only threads that have no other work touch a state disk. A program that is starting waits for its disk for a second or two at most, and a killed one whose thread is stuck there does not keep the next from starting.
Under systemd those threads hand their work to child processes named `cotime-disk`, so that systemd sees the program end. One that waits for a frozen disk stays until the thaw.

A unit starts its program with no folder to write to in two cases. Saves then fail, and the unit's log says why. The program is restarted about a second after the folder has come.

- The folder does not answer within half a second, as when its NFS or FUSE server is away.
- /etc/fstab or a mount unit names the folder, or one above it, and that is not mounted. A save would be hidden by the mount. This includes `noauto`, so delete or mask an entry that you no longer use.

A unit does wait for a mount of `/var` or `/var/lib`, like the rest of the system.
