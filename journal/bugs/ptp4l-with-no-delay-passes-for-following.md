# A ptp4l that got no path delay passed for following

**Found by** the tester of the clients, with the real ptp4l and chronyd. 0.6.0 does not have it: it came with [the referral to chronyd](time-daemons-state-is-misread.md).

**How it showed.** ptp4l was to steer a card's clock, which chronyd copied. The master answered no Delay_Req, so the port stayed UNCALIBRATED. The host was 5 ms off and drifting, yet `following` and `healthy`.

**Cause.** Such a port's `ingress_time` moves with each Sync, as does that of one which hands its samples to chronyd.

**Fix.** For a port that is UNCALIBRATED, a sample is a change of its offset, which ptp4l works out only once it has the delay. A clock that ptp4l does not steer never keeps one offset for seconds.
Asking for the delay would cost another question, and ptp4l keeps the last master's.
A reader of that fix saw that such a port's first Sync still counted, and gave `following` for 6 s or more. So a first sample after none now gives `unknown`, as at the daemon's start.

**Cost.** The source is `unknown` for [up to 17 s](slow-master-is-lost-after-a-restart.md) before it is `lost`.

**Where else.** A port reaches SLAVE only through offsets.

**Test.** `test_one_that_gets_no_path_delay_is_lost_whatever_chronyd_follows` in tests/daemon/utc/test_ptp4l.py.
