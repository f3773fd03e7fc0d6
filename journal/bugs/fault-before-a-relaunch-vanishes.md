# A fault just before a new launch under the same name is not in the host's log

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** A guest had an unmarked freeze, was stopped, and got a new region 50 ms later. In 5 runs of 6 the log had only `guest_rebooted`, with neither the dropout nor the wrong stretch, and counted nothing as missing. With 1.5 s between the two, all 6 were whole.

**Cause.** `EventLog::look` reads a region once more only if its name has gone. A region that was replaced between two looks is let go unread, and the new boot has new numbers, so no gap shows.

**Fix.** The old mapping is read once more whenever the guest has another region, as it is [at a stop](fault-before-a-stop-vanishes.md).

**Test.** `test_a_dropout_just_before_a_new_launch_is_logged`, in tests/tools/cli/test_gaps_in_the_record.py.
