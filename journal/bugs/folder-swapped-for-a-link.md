# The folder's owner could swap it for a link while root worked in it

**Found by** the tester of the fixes to marking.

**How it showed.** Root's `provision` made a ring and a region in a folder that only root can write, at the third try.

**Cause.** The path was checked once, and each later step followed it again.

**Fix.** For each entry that root opens, makes or deletes, `transport::in_held_folder` walks the path one name at a time, and works through the descriptor that it ends with. That covers `new-epoch` too. It needs /proc.

Three things remain, seen by reading alone. A daemon or agent that runs as root still reaches `timescale`, the link `events` and its owner's lock by the plain path. The daemon's user owns a region, and so can replace its alias before QEMU opens it; that user serves the VM's time anyway. And the same user can hold `turn.lock`, which costs `mark` 2 s and its exit code of 0, but no marker.

**Tests.** `test_root_makes_nothing_behind_a_link_that_takes_the_folders_place`, in tests/host/test_lesser_users.py.
