# A handle stays SYNCED on files that were both deleted while no agent or daemon ran

**Found by** the audit.

**How it shows.** The page and the region are deleted with neither program running. A handle stays SYNCED on the old ones, in 0.4.0 until its bound lapsed, 30 s at most. That is true unless the counter is disrupted meanwhile, under a marker that reaches only the new region.
`cotime mark` reaches the old one as root, and otherwise exits 1.

**Cause.** Nobody without privilege can write to a file that has no name and no open descriptor. So memory shows just what it shows in a plain outage of both programs, through which a handle must stay SYNCED.
We first gave up there, because a SYNCED read made no system call. That was a cost, not a proof.

**What was closed.** Once both programs have been silent for half a second, a handle asks four times a second whether its region still has its name. If not, it drops its bound. So 30 s became 0.75 s.
A handle that cannot see the region asks about the page, and looks in `/proc/thread-self/maps`, where the kernel says whether a mapped file has been deleted. One whose filter refuses the look learns nothing, and keeps its bound as before.
We first took the page for lost. The audit showed that an agent which had only been paused then lent the deleted region again, and the handle came back from a private epoch. It is now a plain disruption.

**Cost.** Those four calls a second. The test and the audit that forbade every system call now allow them.

**Open.** The files may be deleted, and the guest paused and marked in vain, between any two reads. Only a look in every read would see that, and none that comes by the counter, which a pause freezes.

| option | outcome |
|---|---|
| `stat` in every read | One takes 1.6 µs, which is more than the bound. It would close this for a handle that can see its region. But a filter that kills for it, which 0.4.0 allows for a SYNCED program, would end healthy programs at once |
| A thread in the library | Not built. It is no sooner, and does not outlast a fork |
| inotify, with its news in a ring of io_uring or AIO that the read can see | Tried by itself, in [experiments/lost_name](../../experiments/lost_name). The word in the ring does change at a deletion, with no call in a read. But the news ended an unrelated `epoll_wait` of the program with `EINTR`, in 3 runs of 3. Each handle would also take one of its user's 128 inotify instances, and containers often forbid io_uring |

**Mounts.** The look at first tried to tell a loss from [a sandbox that hides the regions](hidden-region-passes-for-lost.md): by the root, the folder's file system, and then the mount namespace.
The tester of those fixes showed handles that stayed SYNCED if the program had unshared its mounts after opening, had no /proc, or had the region hidden.
All three comparisons are gone. One rule is left: a path that led to the file at the opening must lead to it still, and the file must have a link. That [costs a bound](bound-folder-passes-for-a-loss.md) to a program that hides the files afterwards. A device is never looked for, since the host marks it with no name.

**Also open.** A handle cannot see a mount that its namespace does not get, or a hidden region that is moved or mounted over. With no /proc it cannot see a hidden region's deletion either.

| option | outcome |
|---|---|
| Drop the bound of every handle that cannot see its region | Not built. Every container and every filtered program would lose SYNCED in a plain double outage, which the promises and the audit forbid |
| Keep a descriptor of the root, and look from there | Not built. It sees the mounts of the opening's namespace, but is a way out of any later `chroot` |
| `readlink` in `/proc/self/map_files`, in place of reading the maps | Not built. It is quicker, but a filter that follows the manual may kill for it |

**Nothing is left to try.** A read that says SYNCED makes no system call, so it sees only memory. The deletion changes none that the handle maps, and no program is running that could. Every option above is thus a call or a new mechanism, and only the 0.75 s is a choice.

**Tests.** `Order.ThatIsADisruptionInItsOwnEpochIfTheAgentWasOnlyHeldUp`, `Order.ItFindsThatOutOnceAgentAndDaemonHaveBeenSilentForHalfASecond`, `Order.ARegionThatIsMountedOverOrUnmountedForEverybodyIsLost`, `HiddenRegion.*`, and `Order.AHandleIsNotSyncedOnFilesThatNobodyCanMark`, which is expected to fail, and asserts the 0.75 s.
