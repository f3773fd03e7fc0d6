# A marker with no date makes the dropout before it planned

**Found by** the tester of the clients.

**How it showed.** An agent was stopped for 8 s, and its application read HOLDOVER for 6. Then vmclock marked the guest. The log had one planned dropout, so nobody was paged.

**Cause.** To see that the margin had run out first, the agent needed the marker's date. With none, it blamed the marker.

**Tried.** We took a marker to hold the clock at the last reading, and let that time stand in for the date. It cured the tester's case, and passed the unit tests once their rig held the clock.
A control then froze the application too, as a plain pause does. It was logged as an unplanned `agent_held_up` of 6.1 s. A held clock also climbs the host's stairs, so it is past the margin after any long pause. Every such migration would have paged, and the change was undone.

**Open.** The ceiling alone is no better: the first reader to resume raises it to the stair. Left to try: a reader that finds the margin over with no marker notes that in the ceiling's file.

**Test.** `test_an_undated_marker_does_not_excuse_the_dropout_before_it`, which is expected to fail.
