# After the upgrade from 0.5.0, the clock begins below the old readers

**Found by** [a second reading of the ceiling's tests](../reviews/ceiling-second-look.md), one of which had been loosened by 0.25 s for it.

**How it showed.** The gap was as long as the time since the old agent's last round: 98 s in the new test.

**Cause.** The new agent took from the earlier page only the time at which its last model began. The old readers had run on along that model.

**Fix.** It reads the model's two lines too, and follows them to the present counter, as it does with a bequest.
At first it did so only if no marker had come, since the counter then says nothing of the time. But the old readers follow it all the same, unless the marker has a date, and a test with vmclock gave the same 98 s. So it now takes what they have, by their rule.
If only 0.5.0's copy of a lost page is left, it begins at the model's start as before. The old readers then have no bound, and are in another epoch.

**Tests.** `test_an_upgrade_goes_on_from_where_the_old_readers_have_got`, in tests/packaging/test_mixed_consent.py. The check in test_mixed_readers.py is exact again.
