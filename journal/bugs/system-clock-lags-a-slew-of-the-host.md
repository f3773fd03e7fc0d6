# Through chrony, the guest's system clock is over 1 µs off when the host starts or ends a slew

**Found by** the tester of the connectors, on the programs of 0.4.0.

**How it showed.** The manual promised 1 µs with no condition. With the shipped configuration, a slew of 2 s on the host left the guest's system clock up to 10 µs off at 20 ppm, and 356 µs at 500 ppm, for about 0.7 s at each end.

**Cause.** A change of rate bends chronyd's line, and `maxjitter` makes it wait until all its polls are new.

**Why 1 µs cannot be kept.** The host's time daemon tells nobody before it changes the rate. A follower that learns of a change `r` after a delay `d` is by then `r × d` off.
The kernel allows 500 ppm through `adjtime`, and chronyd's own default is 83,333 ppm. For 1 µs, `d` would have to be 2 ms and 12 µs. The daemon's look alone takes up to 10 ms, and chronyd's selection needs three samples.
Even at 20 ppm, the whole chain would have 50 ms.

| option | verdict |
|---|---|
| No `maxjitter` | chronyd then follows a line across a pause, and overshoots. The samples are still 100 ms apart, which is 2 µs at 20 ppm |
| Feed and poll at 100 Hz | It would move the limit from about 1 ppm to about 10, at ten times the wake-ups in every guest. Not tried, since it cures neither of the figures that were seen |
| The agent steers the system clock itself | It has the same 10 ms to wait for, and cotime never touches that clock |

**Open.** docs/chrony.md states the condition. A program that needs a bound uses libcotime's UTC, whose bound covers a change of rate.

**Test.** `test_the_system_clock_stays_within_1us_when_the_host_begins_to_slew` in tests/guest/test_chrony.py.
