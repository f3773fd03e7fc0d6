# A timer's loop got the signal of lost trust only at its next tick

**Found by** the tester of unchanged programs and the library.

**How it showed.** With a period of 2 s, the signal came after 1,997 ms, and the loop then fired with no bound.

**Cause.** Nothing looked at the clock while the read blocked, and the last wait ignored the interruption.

**Fix.** [The command watches too](../replaced-calls.md#who-sends-the-signal-of-lost-trust), which also serves a loop in `poll`. It took 10 ms. In the last wait, the signal puts the expiry back and gives `EINTR`.

**Cost.** The command wakes 100 times a second. Under that option, a process with a loop has one more descriptor.

**Test.** `test_a_read_that_blocks_is_ended_by_the_signal_long_before_its_tick`, in tests/library/run/test_lost_trust.py.
