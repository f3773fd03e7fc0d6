# `cotime new-epoch` in a healthy guest begins an epoch

**Found by** the reviewer of the fixes to consent, from the code. Release 0.4.0 does not have it.

**Promise.** 0.4.0's manual says that the command exits 1, and does nothing, if no new epoch is needed. So a script could run it after every move.

**How it shows.** The guest gets a new epoch, so waits and cycles end UNTRUSTED once, and its times no longer have the epoch that its neighbours' have. No reading is wrong, and none goes back within an epoch.

**Cause.** The agent cannot see whether a handle stands ahead, so it takes every consent for one to release such handles. [That must begin an epoch](release-steps-back-within-an-epoch.md), or the handle would step back within one. We kept that fix, since a step back is the worse bug.

**Fix.** The plain command leaves a sound guest alone again, and exits 1. `--force` releases the handles, in a new epoch, and `cotime doctor` names it.
A guest that nobody vouches for never has a bound, and so exited 3, with a false word about the daemon. A recent exchange now counts as an answer too.

**Tests.** `test_new_epoch_leaves_a_guest_alone_that_needs_none`, and the one before it, in tests/tools/cli/test_status.py. `test_a_reference_that_is_set_far_back_begins_a_new_epoch` asks in the guest again, as it did in 0.4.0.
