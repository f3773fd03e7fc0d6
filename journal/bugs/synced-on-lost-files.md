# A handle stays SYNCED on files that were both deleted while no agent or daemon ran

**Found by** the audit.

**How it shows.** The page and the region are deleted with neither program running. A handle stays SYNCED on the old ones, in 0.4.0 until its bound lapsed, 30 s at most. That is true unless the counter is disrupted meanwhile, under a marker that reaches only the new region.
`cotime mark` reaches the old one as root, and otherwise exits 1.

**Cause.** Nobody without privilege can write to a file that has no name and no open descriptor. So memory shows just what it shows in a plain outage of both programs, through which a handle must stay SYNCED.
We first gave up there, because a SYNCED read made no system call. That was a cost, not a proof.

**What was closed.** Once both programs have been silent for half a second, a handle asks four times a second whether its region still has its name. If not, it drops its bound. So 30 s became 0.75 s.
A handle that cannot see the region asks about the page. One that has changed its root or [covered the folder](hidden-region-passes-for-lost.md), or whose filter refuses `stat`, learns nothing, and keeps its bound as before.
We first took the page for lost. The audit showed that an agent which had only been paused then lent the deleted region again, and the handle came back from a private epoch. It is now a plain disruption.

**Cost.** Those four calls a second. The test and the audit that forbade every system call now allow them.

**Open.** The files may be deleted, and the guest paused and marked in vain, between any two reads. Only a look in every read would see that, and none that comes by the counter, which a pause freezes.

| option | outcome |
|---|---|
| `stat` in every read | Not built. It would close this for a handle that can see its region. But a filter that kills for it, which 0.4.0 allows for a SYNCED program, would end healthy programs at once |
| A thread in the library | Not built. It is no sooner, and does not outlast a fork |
| inotify, with its news in a ring of io_uring or AIO that the read can see | Not tried. It needs no call in a read. But containers often forbid io_uring, a user has 128 inotify instances by default, and neither ring is a forked child's own |

**Mounts.** The look at first missed a file system that was mounted over the regions, or taken from under them, since it took each for [a sandbox that hides them](hidden-region-passes-for-lost.md).
Now only a thread that has changed its mount namespace since the opening takes it so. A program that has its namespace first, opens, and then covers the regions loses its bound in a double outage. We chose that over a wrong time.
One that has changed its namespace, or has no /proc, still misses such a mount. `Order.ARegionThatIsMountedOverOrUnmountedForEverybodyIsLost` shows both kinds.

**Tests.** `Order.ThatIsADisruptionInItsOwnEpochIfTheAgentWasOnlyHeldUp`, `Order.ItFindsThatOutOnceAgentAndDaemonHaveBeenSilentForHalfASecond`, and `Order.AHandleIsNotSyncedOnFilesThatNobodyCanMark`, which is expected to fail.
