# A cut clock file kills a thread that blocks SIGBUS

**Found by** the audit, and the tester of the clients.

**How it showed.** The page is cut short, and the next read dies of SIGBUS. So does one in a program that has replaced the library's handler without calling it.

**Cause.** Touching the lost part of a mapped file raises SIGBUS. The kernel kills for it if it is blocked, and the handler's one cure is to map zeros there.

**What was closed.** A program whose filter failed `mmap` died too. Each call now sets a point of recovery, and the handler returns there if it cannot map zeros. The call gives the handle's mark, unbounded, or `-ENODATA` for a translation.
Such a handle could not map a new page anyway. A wait's own reads of a counter file, which only the simulator uses, have no such point.

**Open.** With the signal blocked or taken, no code of ours runs between the fault and the death. A look at the size beforehand leaves a race. Unblocking it around each read takes two system calls, and does nothing for a handler that was replaced. So the file would have to be one that cannot be cut.

| option | outcome |
|---|---|
| Seal the named file | Tried: `EPERM`, on tmpfs too |
| A private mapping | Tried: a cut takes even the pages that were copied, and SIGBUS follows |
| A sealed memfd with a name | Tried: it refuses the cut, but `link` gives `EXDEV`. It takes no bind mount either, and other users cannot open it through `/proc` |
| A sealed memfd that the agent lends | Not built. It would work while one agent lives. But `cotime_open` must work with no agent, and the next agent must continue the same page, so something else must hold it, such as systemd's store of descriptors. 0.4.0's library needs the named page beside it, and a process guest's region could still be cut |
| `chattr +i` | It refuses cuts and keeps mappings writable. But it needs a capability that the agent lacks, and an agent of 0.4.0 could not open such a page |

So this is not proved impossible: the lent memfd is left to try.

**Tests.** `Sandbox.NoCallDiesOfACutUnderAFilterThatFailsMmap`, and `Sandbox.ACutPageKillsNoApplication`, whose last case is expected to fail.
