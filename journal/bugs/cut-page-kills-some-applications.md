# A cut clock file kills a thread that blocks SIGBUS, or whose filter fails mmap

**Found by** the audit, and the tester of the clients.

**How it showed.** The page is cut short, and the next read dies of SIGBUS. So does one in a program that has replaced the library's handler without calling it.

**Cause.** Touching the lost part of a mapped file raises SIGBUS. The kernel kills for it if it is blocked, and the handler's one cure is to map zeros there.

**Open.** A SYNCED read makes no system call, so it can neither unblock the signal nor ask for the file's size. The file itself would have to be one that cannot be cut.

| option | outcome |
|---|---|
| A sealed memfd | It takes neither a link nor a bind mount, and other users cannot open it through `/proc`. It dies with the agent |
| `chattr +i` | It refuses cuts and keeps mappings writable. But it needs a capability that the agent lacks, and an agent of 0.4.0 could not open such a page |
| Jump out of the handler to a point of recovery in each call | Not tried. It could mend the case of `mmap` alone |

**Tests.** `Sandbox.ACutPageKillsNoApplication`, whose last two cases are expected to fail.
