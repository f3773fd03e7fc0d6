# A mount over the page or the ceiling ended a clock that could not be replaced

**Found by** the tester of the clock's files.

**How it showed.** Open handles had no bound for as long as the mount stayed.

**Cause.** The agent ended the old files before it tried to name the new ones, and no rename replaces a mount point.

**Fix.** A draft is refused if either path is a mount point or a folder. Handles keep the old files, as after any failed draft, and `cotime status` says that the page is lost. Linux before 5.8 does not show a mount point in that way.

**New handles** could still not open. So an agent that sees such a mount links both files to second names, through descriptors that it has kept, and removes those when the mount goes.
An opening that fails tries the second names, unless the page has no other name left, or a stranger has put it there.

| option | why not |
|---|---|
| Lend the page with the region | A library of 0.6.0 has room for three descriptors, and copies as many as it gets. A read-only loan also takes a mount at each start, and ends with the agent |
| Keep the second names at all times | Readers and agents tell that a file was deleted by its having no name |

**Open** where no agent that had the files has seen the mount: it was down, or the mount is in the program's own namespace. Only a privileged process can reach under a mount.
Root's agent also makes no links in a lesser user's folder, where it trusts no file with two names. And no agent can start until the mount goes.

**Tests.** `Identity.FilesThatCannotBeReplacedAreNotEnded` and `Identity.ANewHandleOpensUnderSuchAMountToo`. `Identity.AlsoIfNoAgentHasSeenThatMount` is expected to fail.
