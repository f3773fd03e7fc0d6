# A timescale that is taken under a held alarm has no tie

**Found by** the fixer of [late alarms](late-seen-alarm-leaves-a-lead.md), in drawn histories. It has not been tried on the programs.

**How it showed.** 9 histories of 20,000 fell by 1 ms to 1.7 s, at a jump back under a dated marker. The histories then stopped drawing exchanges under a hold. But the sleep hook holds the alarm itself, the daemon answers for up to 250 ms more, and the agent uses those answers.

**Cause.** `continued` in src/clock/page/terms.cpp took the host's timescale only with a bound, and a hold allows none. So a clock that was set or moved to a new timescale then kept the old one and its tie, or had none. A date on its own timescale could not place a jump until the first round after the lift.

**Fix.** A model from an exchange brings its timescale under a hold too, and the bound that is not shown gives the tie. Refusing the model was not tried: the agent would have published nothing until the lift.

**Test.** `Alarms.ATimescaleThatIsTakenUnderAHeldOneKeepsOrderAtAMarker`, in tests/clock/page/alarms_test.cpp. `Histories.WithAlarmsAndDatedMarkersAllHandlesOfAnEpochAreInOrder` draws exchanges in the first 250 ms of a hold again.

**A fault of the histories.** They let a handle fall once, however many consents it had yet to meet. In history 500,431 an idle handle met one on a lost page, and a second on the next page. They now count consents for the idle handle, and `Histories.AnIdleHandleMayMeetTwoConsentsOnTwoPages` replays it.
