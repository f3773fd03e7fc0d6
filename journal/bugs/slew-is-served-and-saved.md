# A slew of the reference was served as sound, and saved as each guest's frequency

**Found by** the tester of the core.

**How it showed.** With a limit of 1 ppm, guests were SYNCED 0.35 s into a slew of 3,000 ppm, and 17 µs wrong at its end. Their stored 30 ppm became -2,961.

**Cause.** After a trouble the watch forgot the rate, and took any steady one after 200 ms.

**Fix.** The daemon measures a steered reference against the unsteered clock (src/daemon/reference/reference_rate.h), and tells the guests.

- They store their frequency with that steering taken out, and do not blame their counters for it.
- After a breach that looks like a slew, the limit that they are given covers the old rate and the new. So a bound that is given during a slew stays true when the slew ends, even with the daemon dead.
- The new rate becomes the usual one when it has outlasted the old, and a minute.

It looks like a slew if the reference is now steered by more than before: by over 250 ppm, or at all if it had kept one correction for a minute.

**A second fix.** A tester of the first once saw a false bound in a slew towards 0 ppm, in the daemon's first minute. We slewed a stand-in kernel from 30 ppm to 5, 0 and -25, and back. None looks like a slew.
While the daemon ran, it took the bound away within 12 ms of each change, and no reading was wrong. With the daemon dead at the slew's end, readings were wrong from 62 ms later.

chronyd's answer names the rate that it will keep once it has slewed. So if the two differ within a minute of a trouble or of the timescale's start, the limit now covers that one too. The answer can only widen a bound, so a false one makes none false.
With the real chronyd slewing 100 µs away at 25 ppm, and the daemon killed meanwhile, readings had been 92 µs outside their bound in both runs. Now none is.
At first only an answer from before the trouble's end counted. Its tester showed that chronyd's first slew often begins before its first answer.
We then heeded the answer with no breach too, for a daemon that starts within a slew. But a chronyd under `-x` names a rate that it never applies, and its guests were SYNCED for only a third of the time.
So the answer counts only if the reference is steered at all, or its rate has just moved.

| tried before | why it went |
|---|---|
| Any new rate must last 10 s before it is served | A daemon that started in a slew refused the true rate for 10 s |
| Only a rate over 500 ppm off must | Slower and longer slews were served and saved as before, and a faster one left no bound at all |
| Any new rate widens the limit, but for a move towards no steering in the first minute | A tester found that chronyd's drift file then cost a minute of SYNCED at boot, and that the end of a long slew cost as long again |

**A third fix.** 0.7.0 served a slew under the declared limit if it looked like a time daemon's first correction, or like the end of a slew, and no chronyd said otherwise. A slew of 40 ppm on an unsteered clock then left a false bound if it ended with the daemon dead.
That put a dropout before a right answer, and used an assumption again after it had been seen to fail. So the doubt is now the rule, and it takes evidence to end it.

| option | a slew of 40 ppm, under a minute | chronyd starts late | phc2sys starts an hour late |
|---|---|---|---|
| 0.7.0: doubt what looks like a slew | a false bound at its end | nothing lost | nothing lost |
| Doubt every new rate until it has outlasted the old | covered | an hour of short margins | an hour |
| **Likewise, unless chronyd confirms it; a likely correction for a minute only** | covered | short margins until it answers | a minute |

chronyd's word can now end a doubt, but only for a rate under 250 ppm, and never takes the limit below the declared one. The daemon's notes keep their layout, so an upgrade from 0.7.0 loses no evidence.

**A fourth fix.** The new rate was judged only during the trouble, from two looks 50 ms apart, which measure it to about 2 ppm. So a slew of 3 or 4 ppm under a limit of 1 ppm raised the alarm, and became the usual rate at once. The bound then grew by 2.5 ppm, which did not cover the slew's end.
Now the usual rate stands until the new one is measured well enough to tell, and the bound grows by 6 to 7 ppm. The wider limit comes that much later, which is up to a few seconds, and can cost a second dropout.

**What is open, and why nothing is left to try.** A slew that lasts longer than the doubt is taken for the new rate, and its end is a second breach, as its start was. Until it ends, it gives the same samples as a correction. So any finite doubt lets a longer slew through,
and an endless one never gives the margin back after a correction. Likewise a daemon that starts within a slew has seen no other rate. phc2sys takes no questions, and ptp4l's answers do not name its servo's rate. The doubt's [own cost](unconfirmed-correction-takes-the-margin.md) is the other side of this.

**Cost.** A lasting correction that looks like a slew shortens the margin until it has become the usual rate, and costs one more dropout then. Recovery after any alarm takes one more look, 50 ms.
chronyd's answer may be half a second old, so a correction of its frequency beyond the limit can cost a second short dropout. In the slew above, the guest was SYNCED for 55% of the first 3 s, and no longer 87%.
A chronyd under `-x` beside another program that steers costs margin as a lasting correction does. Set `time_source` to pass it over.
A record from 0.6.0 has the steering in it, so its first guess is off by that much. An agent of 0.6.0 takes up the wider limit, but still saves the slew.

**Test.** tests/daemon/utc/test_slews.py and reference_rate_test.cpp, where `ASlewOfOverAMinutePassesForACorrection` is expected to fail.
