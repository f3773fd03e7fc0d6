# A handle stays SYNCED on files that were both deleted while no agent or daemon ran

**Found by** the audit.

**How it shows.** The page and the region are deleted with neither program running. A handle stays SYNCED on the old ones until its bound lapses, 30 s at most. That is true unless the counter is disrupted meanwhile, under a marker that reaches only the new region.
`cotime mark` reaches the old one as root, and otherwise exits 1.

**Cause, and why it stays open.** A SYNCED read makes no system call, so it sees only what is mapped. Nobody without privilege can write to a file that has no name and no open descriptor. So the read sees just what it sees in a plain outage of both programs, through which it must stay SYNCED.
A thread in the library could look at the path, but only now and then, and it would not outlast a fork.

**Test.** `Order.AHandleIsNotSyncedOnFilesThatNobodyCanMark`, expected to fail.
