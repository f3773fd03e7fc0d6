# A held clock dated its dropout late, and a guest's `events` cleared the start

**Found by** the tester of histories.

**How it showed.** A marker came with agent and daemon down, and the next agent was killed just after SYNCED. For 4 s of that dropout, `events` gave the all-clear and `audit` said bad.

**Cause.** A line's start is counted back by the guest's clock, which had stood still. Any overlap with a line then counted as telling of the whole dropout.

**Fix.** Only a line that is listed tells of anything. A line also takes the start of the recorded dropout in which it lies, so it is listed.
Its age now allows for a round that is overdue. Taking `CLOCK_MONOTONIC` in the round was simpler, but the timing loop may read no clock of the machine, and a test said so.

**Tests.** `GuestHistoryTest.ALineThatAHeldClockDatesLateIsListedForAllOfItsDropout` and `LogInACrowd.ALineSaysHowLongItsRoundHasWaited`.
