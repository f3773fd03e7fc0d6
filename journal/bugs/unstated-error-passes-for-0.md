# An error that the time daemon never stated passed for 0, and `synchronized` outlived the grandmaster

**Found by** a trial with real ptp4l in two emulated machines.

**How it showed.** The standing gave a maximum error of 0 while ptp4l's offset was 25 to 233 µs, and the manual told users to add it to their bounds.
55 s after the grandmaster had died it still said `synchronized`. The kernel would have taken about nine hours.

**Cause.** We passed on `adjtimex` as it was. Linux 6.1 adds 500 µs to `maxerror` each second, leaves `esterror` alone, and raises `STA_UNSYNC` only at 16 s. What is written there depends on the daemon. This is from Debian 12's sources:

| daemon | `maxerror` | `esterror` | `STA_UNSYNC` | writes |
|---|---|---|---|---|
| chrony 4.3 | root distance plus the offset still to slew, rounded down to 1 µs | its estimate | cleared only with `rtcsync` | at each update |
| ntpsec 1.2.2 | root distance, rounded down | its jitter | cleared; `STA_PLL` set | at each update |
| ntpsec at its start | 16. It means seconds, and the kernel takes microseconds | 16 | cleared, with no server heard | once |
| linuxptp 3.1.1 | 0, only to keep the flag down | untouched: 16 s, or what an earlier daemon left | cleared, and never raised | at each sample while locked |
| systemd-timesyncd 252 | 0 | 0 | cleared; `STA_PLL` set, except at a step | every 32 to 2,048 s |

**Fix.** A maximum that is nothing but the kernel's growth on top of 0 is no error. It is the age of the daemon's last word. And a word runs out after eight of the writer's intervals:
of 1 s for one that states no error and uses no phase-locked loop, and otherwise of 1,024 s. A stated error is rounded up. ntpd's first write counts as no word. It is all in src/daemon/utc/time_daemon.cpp, so every view gets it.

| option | why not |
|---|---|
| Unbounded only while `maxerror` is 0 | A second later it is 500 |
| Tell linuxptp by an `esterror` of 16 s | Our first guess. A chronyd that set the clock at boot leaves a small one behind, and timesyncd writes 0 |
| Any multiple of 500 µs is unstated | One true statement in 500 is such a multiple. At a poll of 1,024 s, each host would have a false alert every six days. So the daemon also asks whether a 0 had the time to grow that far. Only its first look cannot tell |
| `synchronized` only with a stated error | The simplest. But every plant on PTP would have a standing alert, and could not see the loss of its grandmaster |
| Learn each daemon's interval | It is unknown after each of our restarts, and one outage of an hour would teach it an hour |

**What is left.** Every doubt errs towards unbounded or not synchronized. But a program that copies a network card's clock goes on writing when that card has lost its grandmaster, and nothing in the kernel differs.
`phc2sys -a -r` stops, by its source. For the others only ptp4l knows, and its management socket is not asked yet. The fix was tested on these values, and not again with real ptp4l.

**Tests.** tests/daemon/utc/time_daemon_test.cpp, and tests/daemon/utc/test_standing.py for `now`, `status`, `doctor` and the metrics.
