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

**Open.** A daemon that starts can work out the highest time from its saved timescale, or take the worst case: a settable reference may have been up to 1 s further on than its first look.
The daemon should keep that figure itself, for the regions that come later. The page's own note can stay.

**Test.** `Reference.SetBackLeavesNoWrongBoundAfterAnOutageOrInANewRegion`, in tests/utc/steering_test.cpp.
