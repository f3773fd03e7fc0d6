# With `mode = "poll"`, guests beside staggered loops stayed out of SYNCED

**Found by** the tester of the exchange.

**How it showed.** On two cores with 1 kHz loops of 60% that never rested together, most guests needed over 6 s after a marker. The default mode needed 0.13 s.

**Cause.** [Calls](../calls.md) went round a fixed ring of the first responders. The one that polls is never raised, so it neither made a call nor could take one.

**Fix.** A responder calls the next that is raised. Those are [on different cores](turns-add-up-on-a-core.md), so the count of such cores is gone. This also closes the ring around a responder that has lost its priority for any other reason.

**Test.** `test_marked_guests_are_back_within_3_s_beside_staggered_loops`, with `poll`. The tester's load now needs 0.19 s.
