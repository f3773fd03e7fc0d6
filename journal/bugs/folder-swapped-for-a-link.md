# The folder's owner could swap it for a link while root worked in it

**Found by** the tester of the fixes to marking.

**How it showed.** Root's `provision` made a ring and a region in a folder that only root can write, at the third try.

**Cause.** The path was checked once, and each later step followed it again.

**Fix.** For each entry that root opens, makes or deletes, `platform::in_held_folder` walks the path one name at a time, and works through the descriptor that it ends with. That covers `new-epoch` too. It needs /proc.

What was left after that is in root-trusted-lesser-users.md.

**Tests.** `test_root_makes_nothing_behind_a_link_that_takes_the_folders_place`, in tests/daemon/test_lesser_users.py.
