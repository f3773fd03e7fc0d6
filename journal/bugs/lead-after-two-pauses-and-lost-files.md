# After two pauses and two lost files in one outage, the clock stood 14 ms ahead

**Found by** the soak of the live tests, once in about 2,000 schedules (seed 818062148).

**How it shows.** The daemon dies in a frozen pause, and the regions are remounted. The page is cut in a second pause. At its marker the clock stands 12 to 14 ms further ahead than the simulator allows. It has no bound then, keeps order, and pays the lead back.
With five or six runs at once on three cores, that part of the schedule showed it in 8 runs of 28, and in 1 of 12 with release 0.4.0. The whole schedule also showed 0.2 to 3.1 ms, just after a region was cut with the daemon running.

**Cause,** from a trace of the agent's terms. The first guess, 1% of the time since the first pause, was wrong. There are two causes.

1. `cotime mark` raises one marker in the old region and another in the new. The agent accounts for the first, and runs on. It meets the second at the handover, having published nothing while it made the new page: for 36 ms in the traced run. That marker may be for a leap, so the tie gives up that time. At the next marker it became a lead of 33 ms.
2. After a cut, the agent read its counter, then the reference, and lifted the clock to that time at that counter. If it was held up between the two, the clock was ahead by as much.

**Fix for the second.** The agent reads the counter again after the reference.

**Open** for the first. The agent cannot tell two markers of one pause from those of two, so the proof for [a pause without a date](../unseen-counters.md#a-pause-without-a-date-counts-twice) applies. The same marker in both regions would tell it, unless only the new one can be reached. That has not been tried.
The simulator reports such a lead by this bug's name, and [the run fails](../known-misses.md). It first did so after any loss and two markers. A reviewer found that too wide, so it now asks for a lost region and an outage too.
It also allowed 200 ms, since a guest on a shared oscillator may be 125 ms past its last round when the pause comes. It now goes by that guest's own rounds.

**Test.** `Handover.*` in tests/clock/page/alarms_test.cpp. `Handover.ToARegionThatWasMarkedInTheSamePauseLeavesNoLeadAtTheNextMarker` is expected to fail. `test_two_pauses_with_lost_files_leave_no_more_lead_than_the_handover_took`, in tests/sim/live/test_random_faults.py, runs the real programs, and accepts the lead up to that size.

**Closed by the ceiling.** A marker now holds the clock at the [ceiling](../ceiling.md), or a quantum above its date. No tie is kept, so nothing can age into a lead. What is said above describes the page before it, and the tests that remain no longer have a mark.
