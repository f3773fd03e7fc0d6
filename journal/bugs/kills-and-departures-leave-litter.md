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

So most of the growth remains, and the gain is no larger than the noise at 350 names. The host keeps each name's calibration on purpose, since a VM may come back, and holds all of it in memory.
A flush copies those records several times, which is the likely rest. That was not traced. Ending it means merging only the regions that have news, in the code that keeps calibration durable, which was not worth the risk for 25 MB after 10,000 names.

**Test.** `CreateWhole.LeavesNothingInTheFolderForAKillToStrand`, in tests/platform/mapping_test.cpp. `HostReplicaTest.GuestsThatHaveLeftTakeNoMemory` is expected to fail.
