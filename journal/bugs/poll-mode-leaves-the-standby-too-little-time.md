# With `mode = "poll"`, a takeover could cost every guest its TAI

**Found by** the tester of the standby, beside loops of 125 Hz and 85%.

**How it showed.** Five takeovers of 80, and five of 160, lost TAI for 20 ms. With `windows` none did.

**Cause.** Such a daemon publishes four times a tick, and renewed its word to the standby each time. But it sampled the system clock only every third time, out of step with the ticks. So the standby could begin 17.6 ms after the last sample, of the 20 that a translation lasts.

**Fix.** In either mode the daemon samples, and renews its word, at its first publication in each tick. The tester's script then had no loss in 160.

**Cost.** A daemon that polls samples the system clock every 7.8 ms, as others do, and not every 5.9.

**Test.** `test_a_daemon_that_polls_dates_its_duty_by_the_ticks_that_the_standby_follows` in tests/daemon/test_standby.py counts the words.
