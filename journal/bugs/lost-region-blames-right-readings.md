# A region that was put back, or left for another host's, had right readings found wrong

**Found by** the tester of the clients. 0.6.0 has both.

| with the agent down | the log said | cause | fix |
|---|---|---|---|
| The region was moved aside and back | `reference_broke`, and `found_wrong` for 3.6 s | The daemon voids a region with an alarm. It took the void flag away again, and left the alarm | It notes that in the claim, and the next agent counts the region as lost |
| The guest went to another daemon | `found_wrong` for the whole stop | The last bound was in question, and an exchange on another timescale was taken to exclude it | Such an exchange closes the question, as it does where the region is kept |

A reference that can be set may have ended its timescale by a step, which does make readings wrong. So the page notes whether its reference is monotonic, and the second fix holds only then. Stamps lose their bound in either case.

**Elsewhere.** A lost region can also take a marker along, which [stays open](lost-marker-is-found-wrong.md).

**Tests.** `test_a_region_that_is_put_back_with_no_agent_is_only_lost` and `LostRegion.AnotherTimescaleCountsOnlyAgainstAReferenceThatCanStep`.
