# Under Landlock, a member opened the clock as an observer

**Found by** the tester of the clock's files.

**How it showed.** Two programs of root might not write, by a Landlock rule. Both were observers, and after a vmclock marker one read 102 ms below the other. Behind a read-only mount they were members.

**Cause.** The library asked the agent for the ceiling only after `EROFS`. It took `EACCES` to mean that the user is no member.

**Fix.** It asks whenever it cannot write the ceiling, and the agent decides. Following uses the same code. There an observer goes on without an answer, and a member waits for one, so that a busy agent demotes nobody.

**Cost.** An observer that may read the region by itself now opens a socket too, and waits up to a second for an agent that is stopped. Regions are closed to other users by default, so most did already.

**Test.** `Membership.IsLentWhateverKeepsAMemberFromTheCeiling`. The tests' own way to make an observer of root relied on this bug, and now closes the socket too.
