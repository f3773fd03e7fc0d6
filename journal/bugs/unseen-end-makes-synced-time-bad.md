# A dropout that ended unseen made all the time until the next boot bad

**Found by** the tester of the soak. **Fixed.**

**How it showed.** The daemon saw a dropout begin, and was then stopped. The guest recovered beside the standby, was SYNCED for 4 s, and rebooted. The host's audit called those 4 s bad.

**Cause.** The tester suspected that the ledger gave the line a length. It did not: the line rightly had only `ended_by`. But a reader takes a dropout with no length to have lasted until its line was logged, and the line that says `ended_by` is logged after that end.

**Fix.** Such a dropout is known to have lasted only until the line before. The rest is unknown, with the dropout's cause. Nothing stored has changed, so logs of earlier releases get the right verdict too.

**Test.** `ADropoutThatEndedUnseenIsBadOnlyWhileItWasSeen`, in tests/storage/events/host_history_test.cpp.
