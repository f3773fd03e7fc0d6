# `cotime new-epoch` in a healthy guest begins an epoch

**Found by** the reviewer of the fixes to consent, from the code. Release 0.4.0 does not have it.

**Promise.** 0.4.0's manual says that the command exits 1, and does nothing, if no new epoch is needed. So a script could run it after every move.

**How it shows.** The guest gets a new epoch, so waits and cycles end UNTRUSTED once, and its times no longer have the epoch that its neighbours' have. No reading is wrong, and none goes back within an epoch.

**Cause.** The agent cannot see whether a handle stands ahead, so it takes every consent for one to release such handles. [That must begin an epoch](release-steps-back-within-an-epoch.md), or the handle would step back within one. We kept that fix, since a step back is the worse bug.

**Open.** No fix has been tried. The plain command could refuse again, and a flag release the handles.

**Test.** `test_new_epoch_leaves_a_guest_alone_that_needs_none`, in tests/cli/test_status.py, is expected to fail. The test before it shows the present behaviour, and would take the flag.
