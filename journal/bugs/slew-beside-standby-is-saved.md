# A slew in the daemon's absence was saved as the guest's frequency

**Found by** the tester of the standby.

**How it showed.** On `tai` with a limit of 10 ppm, the daemon was killed and the reference slewed by 9 ppm. `calibration save` then left 28,304 ppb in both copies, in place of 37,195. No bound rests on that figure.

**Cause.** The agent takes the host's steering out of what it stores. Only the daemon measures the steering, and the agent took its last word as fresh for ever. That did no harm before there was a standby, since a guest learned nothing in an outage.

**Fix.** On a steered reference the word counts only while `HostInfo::serial` moves, and from its second change on. The first may be a dead daemon's, or a mean over the absence. Without such a word the agent keeps what is stored.
A slew may also have ended just before the daemon came back, while the guest's estimate still shows it. So an absence counts as steering over the whole limit, which the existing rule remembers for one to two minutes.

**Cost.** On a steered reference, after the daemon was silent for 0.75 s, a true change of the guest's frequency by under four times the limit is saved up to two minutes later.

**Test.** `TakesNoSlewInTheDaemonsAbsenceForTheGuestsFrequency` in tests/storage/store/services_test.cpp.
