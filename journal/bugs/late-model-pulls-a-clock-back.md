# A late model can pull a clock back through the truth

**Found by** a search in virtual time, after [other overshoots](young-clock-overshoots-in-stalls.md) were fixed. It showed on 1 of 12,000 hosts, with that fix and without.

**How it shows.** Three exchanges in ten stall, for up to 100 ms, and the guest is paused 0.1 s after its boot. After the pause the agent finds the clock 1.8 ms behind. Its frequency is a guess, so the model follows the lower edge, which is 1% slow.
The agent is then held up for about 130 ms before it publishes. Meanwhile the clock, which has no bound, gets to 12 µs ahead. The model now aims 1.4 ms under the truth, and the clock slews back to it.
It passes the truth by 2.3 ms. Every reading is within its bound, and in order.

**Cause.** The page takes a model that was made for a clock that was behind, though the clock has since passed it. It has a rule only for [the opposite case](late-model-lifts-a-clock-past-the-truth.md).
We did not trace how the clock got ahead while it had no bound.

**What was tried.** No fix. The agent cannot know that it will be held up, so the page has to refuse the model. A page that takes no late offer at all would end this kind.

**Test.** `test_a_late_model_does_not_pull_a_young_clock_back_through_the_truth`, in tests/sim/virtual/test_fleet.py, had a mark. Its host is that of seed 6915.

**Fix.** The [ceiling](../ceiling.md) joins each model to the clock just before it takes over, and makes a late offer void. The test passes, and has lost its mark.
