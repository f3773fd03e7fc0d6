# A clock that enters SYNCED on two rounds can still overshoot a little

**Found by** a search of 25,600 fresh crushed hosts, after [the fix for its sibling](synced-clock-runs-at-a-wide-middle.md). **Open.**

**How it shows.** Three checks failed, and the worst overshoot was 357 ns. On the first 20,000 of those hosts, 0.8.0 failed 16 checks, with up to 637 ns. Every bound is true.

**Cause.** That fix keeps the frequency near its edge only while its proof is over 10 ppm wide. One guest of seed 2018408 entered with a proof of 9.5 ppm, and ran 7.7 ppm above its estimate.

**Tried.** With no such threshold, both of the worst seeds were mended, and the worst of 10,000 hosts had 97 ns. But the shorter margin made a guest with lone rounds enter about 40 ms later, which broke three tests of recovery. So it was not kept.

**Test.** `test_a_clock_that_enters_on_a_narrower_young_frequency_does_not_overshoot`, in tests/sim/virtual/test_fleet.py, is expected to fail.
