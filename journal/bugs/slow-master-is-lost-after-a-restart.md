# A sound grandmaster with a slow Sync was called lost after a restart of the daemon

**Found by** the tester of the clients, with the real ptp4l. 0.6.0 does not have it: it came with [the watch on Sync messages](time-daemons-state-is-misread.md).

**How it showed.** The master sent a Sync every 8 s. 6 s after the daemon's restart, the source was `lost` and the host not synchronized, for 1 to 2 s.

**Cause.** ptp4l names only its port's own interval, so the watch measures the master's. A new watch has measured none, or only the rest of the gap in which it began, and then went by the port's.

**Fix.** Until it has measured a whole gap, the watch says `unknown` in place of `lost`, for up to the longest gap that it believes, 17 s.
That holds only for a master that announces itself, which ptp4l would miss by itself if it died. One of the automotive profile is lost as soon as before.

**Cost.** If a master announces itself but has stopped sending time as the daemon starts, the source is `unknown` for 17 s, not 6, before it is `lost`.

**Where else.** chronyd's state is its own reach register, and needs no history.

**Test.** `SyncWatch` in tests/daemon/utc/time_daemon_test.cpp.
