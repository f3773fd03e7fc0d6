# A slew of the reference was served as sound, and saved as each guest's frequency

**Found by** the tester of the core.

**How it showed.** With a limit of 1 ppm, guests were SYNCED 0.35 s into a slew of 3,000 ppm, and 17 µs wrong at its end. Their stored 30 ppm became -2,961.

**Cause.** After a trouble the watch forgot the rate, and took any steady one after 200 ms.

**Fix.** The daemon measures a steered reference against the unsteered clock (src/host/reference_rate.h), and tells the guests.

- They store their frequency with that steering taken out, and do not blame their counters for it.
- After a breach, the limit that they are given covers the old rate and the new. So a bound that is given during a slew stays true when the slew ends, even with the daemon dead.
- The new rate becomes the usual one when it has outlasted the old, and a minute. In the first minute, a rate nearer to no steering does so at once, since a time daemon starts with a slew.

| tried before | why it went |
|---|---|
| Any new rate must last 10 s before it is served | A daemon that started in a slew refused the true rate for 10 s |
| Only a rate over 500 ppm off must | Slower and longer slews were served and saved as before, and a faster one left no bound at all |

**Cost.** A lasting correction of 30 ppm leaves a margin of about 30 ms until it has become the usual rate, and costs one more dropout then. Recovery after any alarm takes one more look, 50 ms.
A record from 0.6.0 has the steering in it, so its first guess is off by that much. An agent of 0.6.0 takes up the wider limit, but still saves the slew.

**Test.** tests/utc/test_slews.py and reference_rate_test.cpp.
