# The simulator said "Every promise held" of guests that never came back

**Found by** a review of the checks, in a run that ended with none of 16 guests SYNCED.

**Cause.** A wait of over 3 s is not judged if too little could be proved in it. The table said so in one row, and its last line ignored that.

The judge also learned what could be proved from the agent's own exchanges, so an agent that was slow by its own fault was excused.

**Fix.** The last line says that a wait could not be judged. And where the scenario leaves a clean path for 3 s, slow exchanges excuse nothing. Only the injected delays can do that, or faults that come oftener than every 3 s.
We had planned a probe of the machine's own round trip. Deleting the excuse was simpler: the scenario's reckoning already leaves the machine 700 ns, and one that needs more does break the promise.

The exit code of an unjudged wait is still 0, since a path that proves nothing must give HOLDOVER.

**Tests.** `test_delay_hidden_on_every_path_shows_as_a_dropout_and_as_time_lost`, and `Recovery.SlowExchangesAloneExcuseNoWait`.
