# `audit` said good if the agent died just as it first set the clock

**Found by** the tester of the core. 0.6.0 has it too.

**How it showed.** An agent was killed as soon as a handle had a time, and page and ceiling were deleted. The idle handle's next reading had no bound, and `cotime audit` called it good, in 5 guests of 10.

**Cause.** The timing thread sets the clock. The main thread noted that a little later, in the region's claim and on the disk. So the next agent took its start for the first of the boot.

**Fix.** The timing thread names the boot in the claim before it first sets the clock.

**Where else.** An agent that knows of an earlier time gives its page a name only afterwards, and that earlier time is on record already.

**Test.** `FirstTime.IsKnownToTheNextAgentHoweverSoonThisOneDies`.
