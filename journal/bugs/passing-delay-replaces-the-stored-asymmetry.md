# A delay that passed soon after a boot replaced the stored asymmetry

**Found by** the check that [boots do not wear the asymmetry down](boots-wear-down-the-asymmetry.md), repeated on the programs after 0.5.0.

**How it showed.** On a path with 1.6 µs added one way, and beside other work, five boots stored 879, 933, 903, 0 and 0 ns. That run left no trace of its delays, so disturbances were tried in virtual time: a stored 800 ns, a shared oscillator, boots of 10 s, and 20 seeds each.

| disturbance in the first 7 s | boots that stored under 450 ns |
|---|---|
| Both directions fall, rise, or rise for 1 s, by 0.3 to 2 µs in all. This was the first guess, as from a move to another core | none |
| The way to the host is slower for 1 s, by 0.3 or 0.6 µs | none |
| The same, by 1, 1.5 and 2 µs | 20, 4 and 20 |

Whether the live run met just this is not known.

**Cause.** A stored value is given up only if the round trip has moved from where it first settled. The delay did that, so the agent rightly followed it. But the new value still counted as a stored one. When the delay ended, the round trip was back at its first level, which passed for "the path is as it was". So the value of that one second stayed, and was saved. No bound was affected.

**Fix.** A value that the agent has taken from the path no longer counts as stored.

**Test.** `ADelayThatPassesSoonAfterABootLeavesTheAsymmetryAsItWas`, in tests/servo/sync/stored_values_test.cpp. Without the fix, all 20 of its runs on a shared oscillator store between -189 and 339 ns.
