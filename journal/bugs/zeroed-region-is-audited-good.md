# A region that was written over with zeros left no trace

**Found by** a tester of the fixes. Releases 0.6.0 and 0.7.0 have it.

**How it showed.** Zeros were written once over the region of a process guest that was never marked, while agent and daemon ran. In 4 to 8 guests of 16, a member read HOLDOVER for up to 109 ms, the log stayed empty, and `cotime audit` said good.

**Cause.** The daemon mended the signal before the agent's next round. A signal that has had no marker or alarm is then just what it was, so the agent saw no change.
That could also hide a first marker which the zeros had erased. And a region that was cut short and made whole looked the same, until the agent's main thread came to its claim.

**Fix.** Whoever mends a region treats zeros as a cut. It ends the page's claim, and then raises a warning. So the signal differs, the agent's next round finds the claim gone, and the rule for lost files does the rest.
We had feared that the daemon could not tell a new region from an overwritten one. It can: a region has its signal before it has its name.

| option that lost | why |
|---|---|
| A member that misses the signal tells the agent, as in experiments/lost_files/zeros.patch | It passed the unit test, but does nothing for observers, or for an erased marker |
| The warning alone | The dropout is booked, but blames the reference |
| The claim alone | The agent looks there once a second, so the dropout would be dated too late |

**Cost.** A guest whose signal is written over always begins a new epoch, as the manual already said. The fix takes the new daemon. An agent of 0.7.0 then books the dropout too, but may blame the reference.

**Tests.** `PutBack.ZerosThatTheDaemonHasMendedAreALossAtTheNextRound`, and tests/library/api/test_zeroed_region.py on the real programs.
