# A marker with no date makes the dropout before it planned

**Found by** the tester of the clients.

**How it showed.** An agent was stopped for 8 s, and its application read HOLDOVER for 6. Then vmclock marked the guest. The log had one planned dropout, so nobody was paged.

**Cause.** To see that the margin had run out first, the agent needed the marker's date. With none, it blamed the marker.

**Tried.** We took a marker to hold the clock at the last reading, and let that time stand in for the date. It cured the tester's case, and passed the unit tests once their rig held the clock.
A control then froze the application too, as a plain pause does. It was logged as an unplanned `agent_held_up` of 6.1 s. A held clock also climbs the host's stairs, so it is past the margin after any long pause. Every such migration would have paged, and the change was undone.

The ceiling's own word is no better: the first reader to resume raises it to the stair.

**Fixed for members.** A member that finds the margin over, with a silent agent and no disruption, notes the generation in the ceiling's file. The agent then knows that the lapse came first.
The tester's case is now `agent_held_up`, and a plain pause stays planned. A read counts the agent as silent after 0.5 s, so a shorter hold-up leaves no note.
At first the gap was still measured by the counter. A soak set that back under the marker, and got `no_clean_sample`. The note now proves that the whole margin has passed.

**What stays.** If only observers read, the whole dropout is still planned. An observer cannot write the ceiling, so page, ceiling, region and counter are the same as after a plain pause with a running counter, which must stay planned.
Its trail would not do: any user can write one, and could then page somebody at every migration. The host sees a silent agent in both histories. Admit your controllers as members.

**Tests.** `test_an_undated_marker_excuses_a_pause_but_no_dropout_that_a_member_met` in tests/tools/cli/test_events.py. `StatisticsTest.AnUndatedMarkerExcusesNoEarlierDropout` is expected to fail where no member has read.
