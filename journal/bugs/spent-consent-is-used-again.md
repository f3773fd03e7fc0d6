# One consent on the host sets the clock back twice

**Found by** the third tester of the core, on the programs after 0.4.0.

**Promise.** The clock never steps back without consent, and one consent releases it once.

**How it showed.** A guest waited for consent on a timescale that was 20 s behind, and the daemon died. 1.2 s later `cotime new-epoch NAME` on the host exited 0, and the clock was set back.
Three seconds later the counter leapt by 100 s with no marker. When the daemon returned, the clock stepped back by 100 s into yet another epoch, which nobody had asked for.
If the daemon died just after the consent instead, the clock ran at half speed after the leap, as it should.

**Cause.** The consent is a word in the region. `Agent::follow_consent` acts on it whenever the report needs a new epoch, but clears it only if the last sample is under 900 ms old.
The synchronizer needs no fresh sample to set the clock, since it still has its evidence. So a consent that is used in an outage stays for the rest of it.

**Fix.** The agent notes the epoch in which it passed the consent on, and clears the word once the epoch is another. It looks every 50 ms while a consent is needed.

**Test.** `test_the_hosts_consent_in_an_outage_sets_the_clock_back_only_once`, in tests/clock/page/test_faults_together.py.
