# A host that received a VM misdated its earlier dropouts for good

**Found by** the tester of the soak. Release 0.7.0 has it too. **Fixed.**

**How it showed.** A VM moved to a host that was behind, and waited for consent. That host listed the VM's earlier dropout 2.2 s late, after a pause of 2 s. An audit over both hosts then called SYNCED time bad.

**Cause.** The daemon took a report on a timescale that it did not know as new, although that clock had stood still for the pause. The open dropout was dated again when it ended. Those that had ended were never told again, since nothing else about them changed.

**Fix.** What has ended is copied only when the host knows what the report's timescale reads now, and the agent has [tied its dates to UTC](move-back-hides-a-dropout.md).
By the time that this holds, the log may have the open dropout with a higher number. The earlier ones are then left out, and that line counts them as missing.

| option that lost, on paper | why |
|---|---|
| Write them, and correct the dates later | The wrong dates would stand for as long as the VM waits, and for good if it left again. A step of the system clock would also look like a correction |
| Append them once they can be dated | Every reader, 0.8.0's too, takes the log's last dropout for the newest. An open one would no longer be said to go on |
| Copy nothing from such a report | The host would not list the `host_behind` that the operator must act on |

**Cost.** After such a move, only the old host lists the earlier dropouts.

**Tests.** `WhatEndedOnAnotherHostIsNotDatedByAClockThatHasStoodStill` in tests/storage/events/watch_test.cpp, and `DrawnMoves.*`.
