# With no agent, a plain user was told "Permission denied"

**Found by** the tester of the clock's files.

**How it showed.** While the agent was down, `cotime_open` gave `-EACCES` to all but root and the agent's user. A controller that tries again only on the listed errors gave up. The manual said that `cotime now` needs no agent.

**Cause.** The guest's region is closed to other users, who get it from the agent.

**Fixed for `cotime now`.** It gives such a user the page's time, with no bound and in a private epoch. It cannot see markers, so it believes the counter only to the end of the holdover margin.
`cotime_open` gives `-ENODEV`, whose text names the agent.

**Fixed for a restart.** If the page was published in the last second, `cotime_open` waits for the next agent. A restart takes some tens of milliseconds. The cost is that a refusal can take a second, as in a sandbox that hides both the region and the socket.
`Membership.SuchAUserOpensTheClockWhileTheAgentRestarts` shows it.

**Open for applications, if the agent stays down.** We built a handle that opens without the region, has no bound, and takes the loan when an agent is back. It worked, and three things went wrong.

| found by | what | cure |
|---|---|---|
| a soak | It stood at the ceiling, 0.4 ms below an observer's SYNCED reading | Let it run on within the margin |
| the tester of the fixes | A program that set a seccomp filter after opening could never ask for the loan. A refusal would have made it try again | None |
| the developer of the audit | After one restart of the agent, the audit called its unbounded readings good | None. It can write nothing and may have ended, so every restart would have to be unknown |

A false all-clear is worse than a refusal, so that was undone. A region that is open to all would show each guest of a host the others' exchanges.

**Why no fix is sound.** Such a user can see no marker until an agent lends the region, so its handle could have no bound. It can write nothing either, so the next agent has the same files whether or not it read.
An opening that succeeds therefore gives the program no usable time, and makes the audit false or always unknown. A refusal gives it the same news, and `-ENODEV` says to try again.

**Tests.** `Membership.SuchAUsersCommandStillGetsTheTimeWithNoBound`, and `Membership.AUserWhoLacksOnlyTheAgentIsToldSo`, in which the opening is expected to fail.
