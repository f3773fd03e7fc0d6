# The daemon misread ptp4l and chronyd in set-ups that plants use

**Found by** the tester of the time sources, with the real programs. Until then only a mock had been asked.

**How it showed.**

| set-up | what cotime said |
|---|---|
| chronyd has 50 ms left to slew | An offset of under 1 µs |
| The automotive profile, with no master | `following`, with the host's own id |
| ptp4l hands its samples to chronyd | `lost`, for good |
| A grandmaster of class 6 that stands by | `lost` |
| chronyd states an error of under 1 µs | Not synchronized, for 8 s in 16 |
| phc2sys copies a card that has no grandmaster | Synchronized, for good |
| ptp4l is in another network namespace | `silent`, for good |
| chronyd loses its server | The guests' chronyd stayed on `COTM` for 2.3 hours |

**Cause.** A port's state and a last offset passed for the program's health. And the kernel's word, the program's answer and the feed each went their own way.

**Fix.** Each rule is tested against linuxptp 3.1.1 or chrony 4.3.

- ptp4l follows only while `ingress_time` moves. That is on the card's clock, so its age cannot be read off, and a first sample gives `unknown`. The patience is 6 s, or twice the last gap, since a port does not know its master's rate. At first the gap included time in which nobody had asked, and a tester then saw a dead master followed for 34 s.
- If ptp4l has samples but its port stays UNCALIBRATED, chronyd answers, provided that it follows a reference clock. Taking such a port for `following` would pass a free-running monitor.
- The offset is the larger of chronyd's last measurement and what it has left to slew. Their sum would count a fresh measurement twice.
- The standing uses the source's state, and so does the feed.
- An abstract socket is unknown in another network namespace, so every other search has its replies sent to a path.

It costs one more question to ptp4l, and up to a Sync interval before the first `following`. phc2sys itself was not run, since it needs a card's clock.

**Test.** tests/daemon/utc/test_ptp4l.py and test_chronyd.py run the real programs. See also `TimeDaemonsWord` and `SyncWatch` in tests/daemon/utc/time_daemon_test.cpp, and `test_a_guests_chronyd_is_told_when_the_hosts_source_is_lost`.
