# The judge excused a herd of under half of the guests, and called a spread held that it had not judged

**Found by** a reading of the checks against the promises.

**How it showed.** Crowding was excused if over half of the guests kept their phases, so 11 of 24 could fall into step. A span of one second needs 256 rounds, and 24 settled guests on a shared oscillator make 192, so their spread was never judged. Nor was that of the 6 guests of the live random faults, since a fault had to strike 8. The report said "held" in all three cases.

**Fix.** Each side of a fault is read until it has 256 rounds. What still has too few is counted, and printed as "not judged". Four guests can be a herd, and the excuse for kept phases holds only if fewer than four have moved.

| tried, on ferrowind-shared.toml with random faults in virtual time | hosts with a false herd |
|---|---|
| Delete the excuse, since the rule on the size of bunches seemed to cover its case | 3 of 200 |
| A guest has moved unless half of all pairs of an earlier and a later round agree in phase | 11 of 3,000 |
| A guest's place is its commonest earlier phase | 0 of 3,000 |

The first guess was wrong because the places of up to 32 guests lie side by side, within the 500 µs that the measure looks at. Guests that had been scattered, or had run at different rates, seem to bunch when they merely return to them. The second failed where `gaps` had held up half of the earlier rounds.

The soak had been in virtual time only. The first full CI then failed live, with 24 settled guests on a full host: crowding rose from 1.5 to 4.9, which at that rate is a mean bunch of about 2. There rounds start when a core comes free, so every guest has "moved". In a span that had to be widened, the mean bunch must now have 4 rounds. Spans of one second, which are all that were judged before, have no such floor.

**What it cannot see.** It does not notice 10 of 24 evenly spread guests in step at 128 Hz, which are 1.84 times as crowded as random phases. That holds only while they keep 8 µs apart: the judge [now reads when rounds are due](rounds-bunched-once-after-an-outage.md).

**Test.** The `Herd` tests in tests/sim/judge/conduct_test.cpp, with a planted herd of 11 guests and one at 8 Hz.
