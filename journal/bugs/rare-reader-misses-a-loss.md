# A handle that read rarely stayed SYNCED on a lost region beyond 0.75 s

**Found by** the tester of the fixes to the library.

**How it showed.** The agent was killed, the daemon 0.2 s later, and the regions were deleted. After 2 s, a handle that read every 10 ms had lost its bound. One that had not read meanwhile was SYNCED, though the manual [allows 0.75 s](synced-on-lost-files.md).

**Cause.** If the daemon had spoken after the agent, a handle counted its silence from the read that first saw its last word. So that read did not look, however late it came, and nor did those of the next half second.

**Fix.** The daemon's last word is the host's time, and a SYNCED clock has that time too. Their difference is the silence. A clock that is not SYNCED still counts from its own first sight.

**Test.** `Order.SoDoesOneThatHasNotReadSinceTheDaemonLastSpoke`. It also requires that a handle does not look before the half second is over.
