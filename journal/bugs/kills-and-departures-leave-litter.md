# Kills left drafts behind, and the daemon grew with every name

**Found by** a tester of the load, on 0.5.0.

**Drafts.** A file is written under a draft's name, linked to its own, and the draft unlinked. A daemon that was killed in between left a `.new-*` file among the regions or in its state folder, for good.

The draft now has no name (`O_TMPFILE`), so the kernel frees it with its process. 1,183 kills at random moments of the daemon's start left none. Sweeping old drafts at a start lost: it needs a way to tell another program's draft from a dead one's.
A file system without such files, or a sandbox without /proc, still gets a named draft. A socket cannot be made without a name, so its draft always has the same one, and the next start takes it over.

**Growth.** The calibration replica kept an account for each region that it had ever heard from. It now drops that of a guest which has left, once its budget of flushes is paid off.

Guests came 50 at a time under new names, saved their calibration, and left. One run each, side by side:

| the daemon's anonymous memory after | 100 names | 350 | 600 | for each name |
|---|---|---|---|---|
| before | 4,204 kB | 4,776 kB | 5,968 kB | 3.5 kB |
| after | 4,166 kB | 4,854 kB | 5,414 kB | 2.5 kB |

So most of the growth remained, and the gain was no larger than the noise at 350 names.

**The rest, traced.** A preloaded thread printed `mallinfo2` twice a second, while 1,200 guests came 25 at a time, saved and left. In a second run it also called `malloc_trim` each time.

| from 100 names to 1,200 | heap in use | anonymous memory | for each name |
|---|---|---|---|
| as it is | 2,710 to 3,256 kB | 3,652 to 6,804 kB | 0.5 and 2.9 kB |
| trimmed | 2,702 to 3,064 kB | 3,412 to 4,472 kB | 0.3 and 1.0 kB |

No descriptor or file was left. So there is no leak. Five sixths are the copies that a flush makes and frees, which the allocator keeps for the next flush.

Trimming after every flush gave back two thirds, but the next flush needed the memory again, so the peak stayed.

**Fix.** The records of a guest that has left are *parked* in one sorted array. A flush still reads every row, to notice damage, but only counts those that equal a parked record, and merges the rest.
If one is missing, or the disk has news of a parked region, they all go back into the ledger, and the flush is the full merge that it always was. The heap is trimmed once after such a merge.

Guests came 25 at a time, saved and left. One run each, side by side:

| the daemon's anonymous memory, in kB, after | 100 names | 300 | 600 | 900 | 1,200 |
|---|---|---|---|---|---|
| 0.7.0 | 3,824 | 4,744 | 5,316 | 5,892 | 5,512 |
| with parked records | 3,556 | 3,832 | 4,000 | 4,284 | 4,536 |

We had guessed that the line would now be flat. Most of what is left is not calibration's. With 50 guests at a time, the daemon grew by 1.0 kB for each of 3,000 names, and by 0.75 kB if none of them saved.
By reading, that part is the event log's list of departed guests, and the copies that tidying makes of it. It stops growing at 4,352 names, since older logs are deleted. SQLite's cache stops at 2 MB.

**Open: a record's own 64 bytes stay.** They are what the daemon writes back if its disk loses the record, and a guest that has left is not there to offer its own copy. That copy can only be in memory or on a disk.

| where else it could be | why not |
|---|---|
| nowhere | A damaged database would lose the host's copy of an acknowledged save |
| a second file in the state folder | It is lost with the folder, which the daemon survives today |
| a file with no name, held open | It is lost with the disk, and keeps that disk from being unmounted or made read-only |
| shared memory | That is the same memory, out of the heap's sight |

After a repair, each repaired guest also keeps its account and its place in the ledger, about 0.6 kB by their sizes, until it has come back and been told.

**Tests.** `CreateWhole.LeavesNothingInTheFolderForAKillToStrand`, in tests/common/platform/mapping_test.cpp, and `DepartedGuests.*` in tests/storage/store/host_replica_test.cpp.
Of those, `TakeNoMemory` is expected to fail, and asserts the limit of 100 bytes for each name.
