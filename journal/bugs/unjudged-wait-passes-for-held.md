# The simulator said "Every promise held" of guests that never came back

**Found by** a review of the checks, in a run that ended with none of 16 guests SYNCED.

**Cause.** A wait of over 3 s is not judged if too little could be proved in it. The table said so in one row, and its last line ignored that.

**Fix.** The last line now says that a wait could not be judged. The exit code is still 0, since no promise is known to be broken: a path that proves nothing must give HOLDOVER.

**Open.** The judge learns what could be proved from the agent's own exchanges. So an agent whose exchanges are slow by its own fault is excused. Evidence of the machine's own round trip, from a probe that shares no code with the agent, is left to try.

**Tests.** `test_delay_hidden_on_every_path_shows_as_a_dropout_and_as_time_lost`. `Recovery.SlowExchangesAloneExcuseNoWait` is expected to fail.
