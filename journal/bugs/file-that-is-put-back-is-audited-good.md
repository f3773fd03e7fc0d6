# A file that was lost and put back left no trace, so the audit said good

**Found by** the tester of recorded histories.

**How it showed.** With the agent down, the page or the region was cut short and later restored from a copy. Or the regions' folder was moved aside and back while the daemon was down too.
Applications had no bound for up to 2 s. Both audits called that time good, and `cotime events` listed nothing.

**Cause.** Only the handles saw the loss. The next agent found sound files, and judged the gap by the old model.

**Fix.** There are two witnesses now.

- A member notes in the ceiling's file that it has found the files lost, and the agent then replaces them. If it has only missed its region's name, the agent books a dropout and keeps the epoch, since a program that hides the folder from itself must not disturb the others.
- A cut ceiling cannot hold that note, and an observer cannot write it. So in memory, page and ceiling get one block past their ends. Any cut frees it, and no copy brings it back.

The files' times of change looked simpler, but on tmpfs a write fault moves them too. Each member's opening, or an agent that died early, would have passed for a loss.

**A region in memory** now has such a block too, so its cut shows though only an observer has read. A region has holes, so its count of blocks says nothing. A starting agent allocates the block again, and takes any growth for a cut.
Comparing with a stored count lost on paper: any program that maps and reads a hole would have passed for a loss. A region that 0.7.0's agent served gets its block at the first start.

**Open** where only observers have read, and neither agent nor daemon looked before the file was back. It must have been moved, covered, written over in place, or cut on a disk.

**No witness is left for that.** Take two outages. In one, a folder is mounted over the regions, an observer reads, and the mount is removed. In the other nothing happens. An observer writes none of the clock's files, and may have ended. So every file has the same content, blocks and times after both.
A verdict can then be right in the first only by doubting the second, which is every restart of an agent. The manual says what `good` speaks for instead.
An observer with a [trail](member-reads-below-an-observer.md) could report there. That is a new mechanism in a finished part, would let any user make up a dropout, and would still miss containers, filtered programs and those that have ended.

**The inode's time was tried for a move,** since that proof holds only for a mount. A rename leaves a file's time of change later than its time of modification, and nothing else about it differs. We tried what else does that on tmpfs.

| done to the region or its folder | the sign |
|---|---|
| moved aside and back | appears |
| a `chmod` that changes nothing, or a second name | appears too |
| the region is mapped anew and written, as by a daemon or an agent that starts | is gone |
| an entry is made in the folder, as by any `cotime mark` | is gone from the folder |

So whichever program came back first would erase the sign, and a change of rights would cost each application its page at the next restart of the agent. It was not built.

**Where else.** The counter file and vmclock are mapped by the same guard, so a member notes their cuts too. An agent that was only stopped looks for both witnesses as it runs.

**Tests.** `PutBack.*`, of which `AnObserverTellsOfARegionThatWasMovedAside` is expected to fail.

**Cost.** 8 KiB of shared memory for each guest, and 4 more for one that is a process.
