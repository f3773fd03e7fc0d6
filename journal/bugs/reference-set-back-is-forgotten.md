# Readings still get the wrong UTC after the reference is set back, if the page does not know how far it had got

**Found by** the tester of the library, on the fix of [the same bug with a running daemon](utc-wrong-after-the-reference-is-set-back.md).

**How it shows.** A stand-in for a PTP device is set back by 0.8 s. Readings that were SYNCED and right when taken then translate 800 ms wrong, with a bound of 2.3 ms, for good.

| case | wrong |
|---|---|
| The daemon is killed, readings are taken for 250 ms, the device is set back, and a daemon starts | 212 to 224 of about 225, in 3 runs of 3 |
| The daemon runs throughout, and the guest's region is deleted 3 s after the step | 228 of 228 |
| The step alone, the outage alone, or the lost region alone | none |

**Cause.** `TranslationPage::doubtful_until` takes the old segment's last look, plus 20 ms, as the highest time that the reference reached.
In an outage the reference goes on, and guests go on giving bounded readings. And a new region's page has no old segment, so it gets the open one with no doubt at all.

**Fix.** The daemon remembers the stretch that came twice, so a new region gets it too. After an outage, a fall of the reference shows as a rise in its offset to UTC, and that much of the time ahead has no bound.
That is done only for a reference that can be set. For `raw`, a rise can only be a step of the system clock. The other option, a second with no bound after every start of the daemon, would not cover a larger step.
If both the daemon and the region are lost after the step, [the timescale's record tells the next daemon](new-daemon-has-no-evidence.md).

**Test.** `Reference.SetBackLeavesNoWrongBoundAfterAnOutageOrInANewRegion`, in tests/daemon/utc/steering_test.cpp, and `test_a_stretch_that_came_twice_has_no_bound_though_daemon_and_region_are_lost` in tests/daemon/utc/test_restarts.py.
