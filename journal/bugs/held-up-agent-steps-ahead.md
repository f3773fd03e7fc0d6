# An agent that lost its core before a look put the clock ahead after a pause

**Found by** CI, in the live test of 24 guests beside controllers: one guest of 24 overshot by 49 µs after the pause, in honest HOLDOVER. Release 0.4.0 does not show it.

**How it showed.** Only the run's summary was left. Three readers had the same worst error, for about 70 ms in all, which suggested a clock that ran level and ahead.
Stalls at the injector's points made no overshoot in 2,900 live recoveries, nor did 95 drawn mixes of stalls and gaps in virtual time. A trace of each round had three first rounds that took the clock to be ahead, which it cannot be after that marker.
With random sleeps of up to 16 ms added around the agent's look, two runs of two overshot, by 372 and 383 µs.

**Cause.** After a marker the clock follows the host's published time. The agent read its counter, then looked at the page, and steered as if both were of one moment. If it lost its core in between, it took the clock to be ahead by that long.

- With a quick exchange, the publication was dropped, and recovery lost a round. An agent that was held up in every round never recovered.
- With a stalled one, that lead lay inside the proof, and so became the aim. The first bounded model stepped up to it.

The counter had been moved before the look so that a jump just after the look could not reach the evidence.

**Wrong guesses.** A side that outlived a dropped publication; a young frequency after twelve slow rounds; a free-running model that starts from the false value. The last does happen, but its slew is so slow that the next round undoes it. A unit test of it passed without the fix, and was thrown away.

**Fix.** The agent steers at the counter's value in the look itself. That is read after the host's time and before the markers, so it is free of both faults. No constant is needed, and nothing is slower.

**Test.** `test_an_agent_that_loses_its_core_before_each_look_recovers_from_behind`, in tests/agent/test_pauses.py. Without the fix, it is 16 ms ahead with stalled exchanges, and never SYNCED with quick ones.
