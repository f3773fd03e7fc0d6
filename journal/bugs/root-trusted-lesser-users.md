# Root still waited for lesser users, or followed their names

**Found by** the tester of the fixes to marking, and by a reading of every open, lock and wait in the commands, the hooks and the daemon.

| what a lesser user could do | fix | test, in tests/daemon/test_lesser_users.py |
|---|---|---|
| The daemon's user held `turn.lock`. Each of root's commands waited 2 s, and `mark` exited 1 | Root's commands take turns by a file in /run. They try `turn.lock` once, and go on | `test_root_waits_for_no_turn_of_the_daemons_user` |
| Any user slowed `mark` by 2.7 s with 20,000 mappings, or for ever by keeping a process's memory locked. The same held for the hook's look at open files, the sleep hook's at command lines, and the listing of /dev/shm | Each user's processes are read on a thread of their own, for 1 s in all. The packaged user is looked up once, and not for each file | `test_a_process_that_cannot_be_read_holds_up_no_mark_and_hides_no_other_users` |
| The daemon's user replaced an alias in /dev/shm before QEMU opened it, since it owned the file | Root takes over a file when it gives it an alias, and grants it to that user | `test_the_daemons_user_can_write_a_vms_files_but_not_replace_their_aliases` |
| A daemon that ran as root followed a link named `timescale`, and reached its locks, its notice and `events` by a folder that could be swapped | All go through the held folder | `test_roots_daemon_takes_no_timescale_from_behind_a_link` |
| `new-epoch` followed a link that stood for the folder | The same | `test_new_epoch_follows_no_link_that_stands_for_the_folder` |
| Root's event log was written through a link | It is opened with no link followed. spdlog's sink cannot do that, so the rotation is now ours | `EventFiles.NoLinkIsWrittenThrough` |
| A hung disk under /var/lib held up root's commands, which look there for the packaged user | That look gets 200 ms. Then the user is `cotime` | `test_a_hung_disk_under_the_packaged_state_folder_holds_up_no_command` |

## Choices

**Root and the daemon's user can now mark at the same time.** The lock exists because a marker's date can be spoiled by an earlier marking that was held up half-way. Such a marking shows in the region, so root exits 1 if it finds one there while that user has its turn. The other marking raises a new marker as soon as it goes on.

**A user whose processes cannot be read makes `mark` exit 1.** One of them may be reading by a region that has been deleted, and exit code 0 promises that none is. Both cannot be had. So the markers go first, the user is named, and a VM that is marked by name skips other users altogether, since root's own record says which file it has.
For the hook such a user may be using any region, so no abandoned launch is ended meanwhile, and a new VM whose name is taken gets a suffix.

**A symbolic link as the alias** would be root's, but QEMU cannot enter the folder, and the daemon's user could replace what it leads to.
