# A restart with a higher steering limit logs `found_wrong`

**Found by** the tester of the fixes to the exchange. **Open, and not yet attempted.**

**How it shows.** Every guest logs a wrong stretch, though no reading was wrong. 0.6.0 does so too.

**Cause.** The new daemon must take away the bounds that were proved under the old limit. It does that with an alarm, which also says that the reference has already broken.

**Left to try.** A warning in its place. The new daemon must then hold the outage itself to the old limit, since the steering may have begun in it.

**Test.** `test_a_restart_with_a_higher_limit_calls_no_reading_wrong` is expected to fail.
