# When a calibration is acknowledged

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
