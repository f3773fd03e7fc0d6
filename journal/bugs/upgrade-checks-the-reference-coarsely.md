# In the upgrade from 0.6.0, a small fault of a steered reference goes unseen

**Closed in 0.8.0,** which upgrades only from 0.7.0. The code and the tests below are gone.

**Found by** the work on [the daemon's notes](new-daemon-has-no-evidence.md).

**Gone** with the upgrade from 0.6.0, which now goes through 0.7.0. A daemon that finds no notes takes every bound away. The rest of this file describes 0.7.0.

**How it shows.** During that one outage, the reference breaks its steering limit, or a PTP device steps by under 500 ppm of the outage. A guest's bound is then false until its next exchange, as after any restart of 0.6.0.

**Cause.** 0.6.0 leaves only its timescale's record. That shows every step of `tai`, but no steering, and a device only against another oscillator.

**What was tried.** At first the new daemon took every bound away. Each such upgrade was then a dropout of all guests, and a critical page, which broke a promise in plain use to keep one in a rare chain.

**Why nothing finer is possible.** That record pairs the reference with `CLOCK_BOOTTIME`, which the host's time daemon steers. Nothing that 0.6.0 leaves on the host says how far it had been steered by then.
So a device that steps ahead by some amount in the outage, and a system clock that is slewed back by as much, leave the same record and the same offset now. The second is plain use. A slew of `tai` moves both clocks of the pair alike, and leaves no trace at all.
The new daemon can therefore only doubt every upgrade, or none. Each agent does have its own evidence, and uses it at its next exchange.

**Test.** `test_an_upgrade_sees_a_small_step_of_a_ptp_device` in tests/daemon/utc/test_restarts.py, expected to fail.
At first it stepped the device ahead, and passed in 3 runs of 176. That was no false alarm: a reader that comes within 100 µs of the host's publishing finds its clock behind the host's time.
Of a million readings in a loop, nearly all had then lost their bound, and none with a step back or with no step. So the test steps back.
