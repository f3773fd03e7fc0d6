# A file that was lost and put back left no trace, so the audit said good

**Found by** the tester of recorded histories.

**How it showed.** With the agent down, the page or the region was cut short and later restored from a copy. Or the regions' folder was moved aside and back while the daemon was down too.
Applications had no bound for up to 2 s. Both audits called that time good, and `cotime events` listed nothing.

**Cause.** Only the handles saw the loss. The next agent found sound files, and judged the gap by the old model.

**Fix.** There are two witnesses now.

- A member notes in the ceiling's file that it has found the files lost, and the agent then replaces them. If it has only missed its region's name, the agent books a dropout and keeps the epoch, since a program that hides the folder from itself must not disturb the others.
- A cut ceiling cannot hold that note, and an observer cannot write it. So in memory, page and ceiling get one block past their ends. Any cut frees it, and no copy brings it back.

The files' times of change looked simpler, but on tmpfs a write fault moves them too. Each member's opening, or an agent that died early, would have passed for a loss.

**Open** where no member of this release has read meanwhile, and the loss was no cut of page or ceiling in memory. The tester of the fixes showed that with an observer.
Observers could say so in the [trail](member-reads-below-an-observer.md), but then any user could make up a dropout.

**Where else.** The counter file and vmclock are mapped by the same guard, so a member notes their cuts too. An agent that was only stopped looks for both witnesses as it runs.

**Tests.** `PutBack.*`, the last of which is expected to fail.

**Cost.** 8 KiB of shared memory for each guest.
