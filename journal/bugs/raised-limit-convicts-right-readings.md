# A restart with a higher steering limit logged `found_wrong`

**Found by** the tester of the fixes to the exchange.

**How it showed.** Every guest logged a wrong stretch, though no reading was wrong. 0.6.0 did so too.

**Cause.** The new daemon must take away the bounds that were proved under the old limit. It did that with an alarm, which also says that the reference has already broken.

**Fix.** A warning in its place. That alone would have excused steering that began in the outage, when guests still had the old limit. So the watch takes up the higher limit only after its first check.

**Test.** `test_a_restart_with_a_higher_limit_calls_no_reading_wrong` and `test_an_outage_is_held_to_the_limit_that_guests_had_in_it`.
