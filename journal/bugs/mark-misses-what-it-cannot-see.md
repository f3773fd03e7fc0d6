# `mark` exited 0 without reaching a guest whose region was lost

**Found by** the tester of the clock's files.

**How it showed.** A paused guest's region was deleted with the daemon down. `mark --all` exited 0, and the guest resumed SYNCED and 2 s wrong. With the daemon up, a leap of its counter by 100 s went into the clock.
The guest was a container with the folder at another path; or root's, while the folder's owner marked; or had only an application left that had borrowed the region, or whose main thread had ended.

**Cause.** A search that could not look counted as one that had found nothing. A file was dropped if its holder had other mounts. A `maps` that could not be opened, or the empty one of an ended main thread, passed for no mappings.

**Fix.** A region is known by its header and by the folder's record, whatever its holder calls it. An agent no longer writes its own path over the daemon's in that header. A process with no main thread is read through another thread, which mends the hook's search for a region's users too.

The record now keeps each loss, and whether it goes back to the boot. A search that met a process that it could not read fails, unless the record is complete and it has found everything that is missing. So does one from a container, unless that mounted the folder's memory itself. Process 1 is excused, since some systems hide it even from root.

| option that lost | why |
|---|---|
| Fail at any process that cannot be read | Every user but root would always fail |
| Skip processes whose `RssShmem` is 0 | A forked child or a swapped-out guest has none resident |
| Reach every deleted region on the file system | It would void another daemon's |
| Keep a second link to each region | It goes with the folder |

A second tester found two holes in the first version. `provision --remove` with no daemon left a false loss in the record. And a region that `cp --backup` had pushed aside passed for one in use, since its name still began with `guest-`.

The rule for containers first asked whether the daemon was outside, and kept the answer in the record. That missed a daemon in another container, and a record that was lost. Where the daemon runs says nothing of where its guests do, so the question is gone.

After a loss, whoever cannot search gets 1 until the daemon has seen the region come free, or root's `mark --all` has found no holder. If the record was lost, that lasts until the host boots. The sleep hook, the rule for new CPUs and `provision` use the same search.

**Test.** tests/daemon/test_hidden_holders.py.
