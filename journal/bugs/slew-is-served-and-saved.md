# A slew of the reference was served as sound, and saved as each guest's frequency

**Found by** the tester of the core.

**How it showed.** With a limit of 1 ppm, guests were SYNCED 0.35 s into a slew of 3,000 ppm, and 17 µs wrong at its end. Their stored 30 ppm became -2,961.

**Cause.** After a trouble the watch forgot the rate, and took any steady one after 200 ms.

**Fix.** The daemon measures a steered reference against the unsteered clock (src/host/reference_rate.h), and tells the guests.

- They store their frequency with that steering taken out, and do not blame their counters for it.
- After a breach that looks like a slew, the limit that they are given covers the old rate and the new. So a bound that is given during a slew stays true when the slew ends, even with the daemon dead.
- The new rate becomes the usual one when it has outlasted the old, and a minute.

It looks like a slew if the reference is now steered by more than before: by over 250 ppm, or at all if it had kept one correction for a minute.

| tried before | why it went |
|---|---|
| Any new rate must last 10 s before it is served | A daemon that started in a slew refused the true rate for 10 s |
| Only a rate over 500 ppm off must | Slower and longer slews were served and saved as before, and a faster one left no bound at all |
| Any new rate widens the limit, but for a move towards no steering in the first minute | A tester found that chronyd's drift file then cost a minute of SYNCED at boot, and that the end of a long slew cost as long again |

**What is open.** A slew that looks like a time daemon's first correction, or like the end of a slew, is served under the declared limit. Its end is then a second breach, as its start was: readings may be wrong until the daemon next wakes.
The two give the same looks, and the last row shows the price of taking both for slews. No guest stores either.

**Cost.** A lasting correction that looks like a slew shortens the margin until it has become the usual rate, and costs one more dropout then. Recovery after any alarm takes one more look, 50 ms.
A record from 0.6.0 has the steering in it, so its first guess is off by that much. An agent of 0.6.0 takes up the wider limit, but still saves the slew.

**Test.** tests/utc/test_slews.py and reference_rate_test.cpp, where `GuestsAllowForASlewThatLooksLikeACorrection` is expected to fail.
