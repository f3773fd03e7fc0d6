# `cotime new-epoch` takes any new epoch for the one that it asked for

**Found by** the fifth tester of the core, in a recorded run under drawn faults. 0.4.0 shows it too.

**Promise.** If `cotime new-epoch` exits 0, the epoch that it allowed has begun. Only exit 3 leaves a consent standing.

**How it showed.** The daemon was down, and the guest's counter had leapt by 100 s. While `cotime new-epoch NAME` waited, the clock page was deleted. The command exited 0, and said that an epoch had begun.
The clock was still 100 s ahead. It stepped back when the daemon returned 2 s later, after the operator had been told that the step was over. With the page left alone, the command exits 3 and says that the consent stands.

**Cause.** The command ended as soon as the agent reported another epoch, and a lost page begins one too. The command in the guest did the same.

**Fix.** Each now also waits until the consent has ended. On the host, that came with the `ConsentKeeper`. In the guest, `start_new_epoch` asks the timing thread whether one stands.

**Test.** `test_a_lost_page_does_not_pass_for_the_epoch_that_was_asked_for`, in tests/agent/test_epochs.py.
