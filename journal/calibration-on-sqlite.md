# How the calibration store uses SQLite

**Superseded in part** by [the two copies](calibration-two-copies.md), under "Not reopening". An idle store compares its files' sizes and times, and no longer reads the database each second.

**Problem.** A slow disk takes 2 s a flush, up to 1,024 guests save at once, and the files may be damaged or replaced while the program runs.

**Journal mode.** Flushes for 100 commits, counted with `strace` on the `sqlite3` shell (3.40.1):

| Mode | Flushes |
|---|---|
| Rollback journal, `synchronous=EXTRA` | 500 |
| Rollback journal, `FULL` | 400 |
| Write-ahead log, `FULL` | 104 |

So we use the log, and the daemon puts all waiting guests in one commit.

**Nothing stays open.** A lasting connection would go on committing to a file that had been deleted, and report success. So each sync opens
the database, compares it with memory, writes what it lacks, and reads that back. The same code is the check that runs each second.
For an idle daemon that and the mailboxes cost 0.02% of a core with 24 guests and 0.3% with 1,024, not counting wake-ups (`bench_calibration`).

**Readable is not flushed.** A killed process, or a failed flush, leaves commits that can be read but are only in the kernel's cache. So at
the start and after any failure the log is checkpointed before anything is reported as durable.

**A wrong guess: the log's limit.** We emptied the log above 64 KiB. One batch of 1,024 records is larger than that, so every batch paid for a
checkpoint. The limit now grows by 1 KiB a record. Five batches of 1,024 on the slow disk:

| Limit | Flushes | Median batch | Worst batch |
|---|---|---|---|
| 64 KiB | 19 | 8.0 s | 8.0 s |
| 64 KiB + 1 KiB a record | 7 | 2.0 s | 6.0 s, which creates the database |

A batch that meets a checkpoint still takes four flushes.

**A wrong guess: that reading finds all damage.** We flipped every bit of a small store's two files, one at a time. No flip gave a wrong record,
but bit 144, the header's write version, left a database that read well, passed `quick_check` and `BEGIN IMMEDIATE`, and refused every write.
No save would ever have succeeded again. Now an error on writing also sets the files aside and rebuilds them, and all the flips pass. The full sweep took 25 s, so
the test now flips about one bit in each of the zero bytes past the header.

**Testing power loss.** Killing a process loses nothing, since the kernel keeps its writes. The simulated disk sits below SQLite, copies
each file when it is flushed, and puts the copies back at a power cut, if asked with a random share of the later sectors. `power_test.cpp` kills a saving process before each
write, truncation and flush in turn. Linked so that SQLite does not flush, the same test fails, and a test checks that it does. Folder entries are not modelled.
