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

**Open.** Neither cure was kept.

- Trimming gives back two thirds. It took 50 to 160 µs of CPU, under the locks of the arenas, one after another, and a disk thread can lose its core while it holds one. The next flush needs the memory again, so the peak stays.
- What is in use holds the records of guests that have left. They are what the daemon writes back if its database is damaged, and such a guest is not there to offer its own copy. Dropping them would lose the host's copy of an acknowledged save, to gain 5 MB after 10,000 names.

**Test.** `CreateWhole.LeavesNothingInTheFolderForAKillToStrand`, in tests/platform/mapping_test.cpp. `HostReplicaTest.GuestsThatHaveLeftTakeNoMemory` is expected to fail.
