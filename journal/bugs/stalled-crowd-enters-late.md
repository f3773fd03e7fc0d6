# Guests that seldom meet the daemon need over 3 s

**Found by** a review of the checks. A test of overshoot ran this load, dropped the exit code, and did not assert the 1 µs. **Fixed** where 1 µs can be proved in time, and **open** where it cannot.

**How it showed.** In virtual time, agents lose 60% of their time and the daemon 30%, and each stalls in three exchanges of ten. 315 of 2,606 recoveries took over 3 s. Readings are honest meanwhile.

**Cause.** Eight guests' stalls add up, so that daemon runs for only 4% of the time, in turns of 0.4 ms. A guest gets about one quick exchange a second.
Each gap of over 400 ms counted as an outage, which began the 3 s again, and the wait for a settled estimate too. One guest had a margin of 1.2 s after 1.6 s, and entered after 3.8 s.

**Fix.** Only a time in which the daemon shows no life is an outage. After 2 s a guest no longer waits for its estimate, nor for a round with a whole sample. [The entry's other changes](../entering-in-time.md) came with that.

**Open.** 85 of 2,954 recoveries are still late. A guest that enters whenever its bound allows has 82, so the exchanges themselves are missing. We did not try spinning for longer, which would take the cores of a real host that is so short of them.

With [a stated rate](../stated-rate.md), two quick exchanges are enough. On 1,000 hosts, 87 of 15,644 recoveries are then late, against 417 of 14,782.

**Tests.** `AgentMachine.ADaemonThatLivesAndSeldomAnswersDoesNotStartThe3SecondsAgain`. `test_guests_that_seldom_meet_the_daemon_are_synced_within_3_s` is expected to fail.
