# An agent whose container got a new boot id stranded the applications outside it

**Found by** the tester of the clock's files.

**How it showed.** After such a restart a running application never had a bound again. The clock was set afresh, in the same epoch.

**Cause.** Only a reader's first opening knew that a file in memory cannot be from an earlier boot. The agent and a following handle compared ids.

**Fix.** A clock in memory keeps the id that it began with, and a handle that was opened in memory follows to any id. It does not ask again, since a later seccomp filter may forbid `fstatfs`.
The first fix read the id from the page alone. The tester of the fixes deleted that, and the clock went back by 997 s. The ceiling now has it too. With both lost, the agent is in a new container for all that it can tell.

**Test.** `Identity.APageInMemoryOutlastsANewBootIdOfItsAgent`.
