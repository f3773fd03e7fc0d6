# `mark` took any file that had a region's name for that region

**Found by** the tester of the guards.

**How it showed.** It voided a container's own region, and wrote into a file of root's that a user had bound to that name. A user's small file at an alias made it exit 1, and a lease on that file made it wait.

**Cause.** Earlier regions were known by the text in /proc/PID/maps, which each process's own mounts decide, or by a name in /dev/shm.

**Fix.** A name only makes a file worth a look. Its owner, its file system and its contents decide, before it is opened for writing, and no open waits. A record of every region's inode would be exact, but it would be lost with the folder, which is the case that matters, and earlier releases keep none.

**Tests.** `test_a_mark_leaves_a_containers_region_of_the_same_name_alone`, `test_a_mark_leaves_alone_what_a_user_shows_under_a_regions_name` and `test_a_users_file_at_an_alias_neither_fails_a_mark_nor_delays_it`, in tests/daemon/test_lesser_users.py.
