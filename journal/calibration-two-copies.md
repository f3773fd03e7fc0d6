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

**Evidence.** `two_copies_test.cpp` steps the real ledger, vault and SQLite files through random restarts, power cuts with torn sectors,
and every fault on one disk at a time: 40 seeds of 800 steps. It passed on its first run, and once with 1,500 seeds. So did the first live simulation (12 guests, 30 s,
7 power cuts aimed at saves, 42 disk faults, 458 checks).

**What we missed.** The agent reads its disk on another thread, so the record can arrive after the first round. The estimator at first took a stored
frequency only before its first sample, so `started_from` could name a record whose frequency had been dropped. We found that by reading
the estimator, not by a test, since two rounds outweigh the guess anyway. It now also takes one that comes a few rounds late.

**Left open.** If both disks lose a record within the second that a repair takes, it is gone, and nothing can tell.
