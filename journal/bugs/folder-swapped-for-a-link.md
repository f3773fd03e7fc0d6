# The folder's owner can swap it for a link while root works in it

**Found by** the tester of the fixes to marking.

**How it showed.** Root's `provision` made a ring and a region in a folder that only root can write, at the third try.

**Cause.** `require_honest_path` checks the path once, and each later step follows it again.

**Open.** No fix has been tried. The likely cure is to open the folder once, and to reach every entry through that descriptor. By reading, the same user can also replace an alias before QEMU opens it, `new-epoch` makes no such check, and the daemon follows a link named `timescale` to read it.

**Tests.** `test_root_makes_nothing_behind_a_link_that_takes_the_folders_place` is expected to fail, in tests/host/test_lesser_users.py.
