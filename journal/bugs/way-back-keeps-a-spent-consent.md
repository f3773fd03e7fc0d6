# After going back to 0.4.0's agent, the host's command leaves a used consent standing

**Found by** the second tester of the fixes to consent, by trying each order of the two releases.

**Promise.** One consent sets the clock back once. If `cotime new-epoch` exits 3, it has not done so yet.

**How it showed.** A guest had run this release's agent, and then 0.4.0's. It waited for consent, and the daemon died. `cotime new-epoch NAME` set the clock back at once, but waited for 5 s and exited 3.
The counter then leapt, and the clock was set back again when the daemon returned. If the guest had only ever run 0.4.0's agent, the command exited 0 and the clock stepped once.

**Cause.** That agent [leaves a used word](spent-consent-is-used-again.md) in the region, so the command clears it. It knew such an agent by a `followed_timescale` of 0. But that word keeps what this release's agent last wrote.

**Fix.** The agent repeats its id in the last spare word of its report. An earlier one copies that word but draws a new id, so the two differ.

**Test.** `test_the_command_ends_a_consent_that_the_old_agent_has_used`, in tests/packaging/test_mixed_consent.py.
