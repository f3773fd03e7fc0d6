# One marker turned off the only page for a guest whose agent was dead

**Found by** the tester of the connectors, on the programs of 0.4.0.

**How it showed.** Two agents were killed, and one guest then had a marked pause of 50 ms. Both were in HOLDOVER for good. Only the unmarked one paged.

**Cause.** A guest counted as paused until its agent ran again, and a pause was never critical.

**Fix.** A marker excuses a silence for 5 minutes, after which `CotimeGuestStillPaused` pages. It does not end an alert that has fired already.

The first idea was to compare the marker's date with the agent's last round. That fails: an agent that died 5 s before the marker looks just like a guest that was paused 5 s before an operator typed `cotime mark`.
So no rule can both spare every long pause and page for every dead agent. A pause of over 5 minutes now needs its alert silenced, as an unmarked one always did.

**Test.** "a marker excuses five minutes of silence" in monitoring/rules_test.yml. It had asked that twenty minutes never page.
