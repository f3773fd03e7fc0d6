# The rescuer spun at priority 99 for as long as a command lasted

**Found by** CI, in `control_sockets`. No release had this bug, which came with [the rescuer's deadline](../rescue-deadline.md).

**How it showed.** While root sent a command every 0.1 s, the agent used a whole core.

**Cause.** During a command the rescuer did not sleep until its next poll, but only for a least time between two polls. The deadline had removed that time, since a slack can now be zero. None of the scripted tests had a command.

**Fix.** It sleeps until the next poll or the command's next look, whichever comes first.

**Test.** `RescuePolicy.SleepsBetweenItsPollsDuringACommand`.
