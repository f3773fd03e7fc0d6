# When the page dropped a model, the agent forgot that the one before rested on a shared oscillator

**Found by** the soak of the live tests, once in about 2,000 schedules (seed 3513871168). The seed fixes the schedule but not the race, so it holds when it is run again.

**How it showed.** SYNCED ended before `cotime_synced_until`, with no disruption counted, as the agent moved to a new region with the daemon down.

**Cause.** A new region vouches for no shared oscillator until the daemon has found it, so the agent withdraws its long promise. The page may drop that model, while the agent goes on as if it had been published.

| the model that was dropped | what followed |
|---|---|
| was HOLDOVER, as after 3 s of an outage | The next one ended SYNCED, and did not say that it withdrew anything |
| was SYNCED | The agent kept the page's promise of up to 30 s, and its bound, though nobody vouched for the oscillator any more |

**Fix.** Release 0.4.0 repeats the notice of a withdrawal, which was a guess. The test now confirms it: without that, the first row shows. The second row was still open. The agent now judges what the page's model rests on by that model itself.

**Test.** `Promise.AWithdrawalIsCountedAndTakesEffectWhicheverPublicationsAreDropped`, in tests/servo/sync/policy_test.cpp.
