# An agent that hung just after a marker left its dropout planned

**Found by** [the independent check](../reviews/soak.md). Release 0.7.0 has it too. **Fixed** wherever a member reads the clock.

**How it showed.** A guest was marked, and its agent was stopped for 5 s before it had seen the marker. The applications ran with no bound for all that time, and the log called it a planned `marker`.

**Cause.** To the agent, its own hold-up and a pause of the whole guest with a running counter are the same: a long gap, and a new marker.

**Fix.** No application reads in a pause. So the first member that meets a marker notes the counter in the ceiling's file, with 20 bits that name the marker. The agent counts the marker's 3 s from there, and after them the cause is `agent_held_up`.
The member reads the counter afresh for that note, since it may itself have been paused between its look at the counter and its look at the marker. The agent believes no more than the gap that its clock shows, so a leap of the counter adds nothing.

**Cost.** One compare-and-swap for each marker, on a path that already wakes the agent. The word was spare, so releases can be mixed, but only a new library with a new agent has the fix.

**What stays.** An observer can write no note, [as at a marker with no date](undated-marker-excuses-a-dropout.md), so a guest with no member is as before.

**Tests.** `test_a_marker_excuses_an_agent_only_if_the_whole_guest_was_paused` in tests/storage/events/test_old_handles.py, and `TheTimeSinceAMemberMetAMarkerIsPartOfThatRecovery` in tests/agent/statistics_test.cpp.
