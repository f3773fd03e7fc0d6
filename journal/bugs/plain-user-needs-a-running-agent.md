# With no agent, a plain user was told "Permission denied"

**Found by** the tester of the clock's files.

**How it showed.** While the agent was down, `cotime_open` gave `-EACCES` to all but root and the agent's user. A controller that tries again only on the listed errors gave up. The manual said that `cotime now` needs no agent.

**Cause.** The guest's region is closed to other users, who get it from the agent.

**Fix.** That is now `-ENODEV`, whose text names the agent, and the manual says who needs one. Such a user still cannot open the clock until the agent is back.
A handle without the region would miss markers, and a region that is open to all would show each guest of a host the others' exchanges.

**Test.** `Membership.AUserWhoLacksOnlyTheAgentIsToldSo`, in which the opening itself is expected to fail.
