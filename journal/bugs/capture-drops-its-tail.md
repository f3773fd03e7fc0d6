# `cotime capture` left out most exchanges, and said that it had missed none

**Found by** the tester of the connectors, on the programs of 0.4.0.

**How it showed.** A reader that started 1.2 s late got 359 of about 1,144. A restart of the agent was not noticed either.

**Cause.** The command asked once more after its deadline, and a reply holds 128 exchanges.

**Fix.** Each reply says how far the agent has got, and the command goes on to that point. The timing thread numbers the exchanges, so a round that the service missed is counted too. A reply from another agent ends the command with exit code 3.

**Test.** `test_a_reader_that_starts_late_gets_the_whole_second`.
