# With a short margin, the rescuer interrupted a controller that yields

**Found by** a second reader of [the fix for short margins](rescuer-is-too-slow-for-a-short-margin.md), which caused it.

**How it showed.** With a margin of 30 ms, a round was lifted over a controller 7.7 ms after the last one. A controller of 100 Hz may work for longer than that between its gaps.

**Cause.** The wait for a gap shrank with the margin.

**Fix.** It is 10 ms again, whatever the margin, though on [the shortest](shortest-margins-wait-for-a-gap.md) the slack now counts as 1 ms of that. It is cut to 1 ms only while one turn follows close on another. Rounds that are far apart each wait in full, since they could otherwise miss every gap of a controller that has overrun once.

A margin of 17 ms has room for that wait only once, so two mistakes that the short wait had hidden are mended too:

- During a command the rescuer looked before anything was due, and took that for a gap. It then began afresh after every turn.
- It slept out the whole wait though the gap came at once, and so saw the next late round up to 10 ms late.

**That was not all.** The tester of this fix let a controller overrun once, for 0.4 s. If it had the rounds' own period, every later round interrupted it: 987 times in 10 s. The short wait never met its gap.
So the wait is a full one again after every eight short ones, and such interruptions end within about 0.4 s.

**Where else we looked.** The daemon's calls do not depend on a margin.

**Tests.** `RescuePolicy.WaitsForAControllersGapHoweverShortTheMargin`, `RescuePolicy.WaitsForAGapAgainAfterARest` and `RescuePolicy.WaitsForAGapAgainFromTimeToTime`. `test_a_sampler_that_never_yields_stays_synced_on_a_margin_of_20_ms` showed the two mistakes, though not in every run.

**Cost.** [The shortest margins lapse](shortest-margins-wait-for-a-gap.md) during the wait. Beside a controller that never yields, one round in every 0.4 s is 10 ms late.
