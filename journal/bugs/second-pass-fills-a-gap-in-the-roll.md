# Setting the clock back turned a host's unknown time good

**Found by** reading the code, and then shown on the real programs.

**How it showed.** A guest came, dropped out and left, and a restore took its log. The system clock was then set back. Both commands cleared the whole host for the time of that dropout.

**Cause.** The restore left a gap in the roll. The daemon then called the roll for the same dates again, which filled it. The guests' records tell passes apart, but the roll did not.

**Fix.** Each entry notes the date of the host's boot, which a step changes. A gap between two entries of one pass stays unknown.

That left a gap open if the step itself lay in it, since dates alone do not show when the first pass ended.

**Fixed** by ordering the roll by the host's uptime, which no step moves. Each entry also stores the uptime from which it is known. All uptime between two entries is unknown, by the dates of both passes.
The word was spare, so the format is the same. For an entry of 0.7.0's, the uptime is its date less that of the boot.
Such an entry does not always have 0 there: after a return to 0.7.0, it copies the word of the entry before. Taken for its own, that made a host unknown for as long as an earlier boot had lasted, from the first step of the clock on. So a word that repeats the last one counts as none.

| option that lost | why |
|---|---|
| Derive every uptime from the dates | An entry may go back to the folder's date of change, which can be from before the step. After a step ahead, that hides as much of the gap as the step was long |
| The same, but take that date for the earlier pass's whenever it could be | Built. The drawn test failed it on seed 220, with no outage at all: a clock that is set back and ahead again under a running daemon lost good time, up to the length of the step |
| Doubt all dates between the two entries | A clock that is a year ahead at a boot, and is then set right, would make the coming year unknown |
| Store the boot's id too | It adds nothing. After a reboot the uptime has gone back, or else the gap lies before the first call and is unknown anyway |

**What cannot be known** is [how long a boot went on](reboot-repeats-unwatched-dates.md) after the daemon's last call.

**Tests.** `Roll.ASecondPassFillsNoGapInTheFirst`, `Roll.AGapThatSpansAStepBackIsUnknownByTheDatesOfBothPasses`, `Roll.AGapAtAStepIsFoundInARollThatHasNoUptimes`, `Roll.AnInheritedUptimeNeitherMakesNorHidesAGap`, `Roll.NoStepHidesAVisitInAnOutage` and `Roll.StepsUnderARunningDaemonLoseNoTime`. The last two draw 3,000 histories each.

The lead came from seed 101 of tests/storage/events/test_all_clear.py. Its stand-in for a step left the dates of files behind, so after a step ahead the folder of regions seemed to have been unchanged for 2 or 4 s longer than it was. The stand-in now moves those dates too.
That seed then passed, in one run. It also passed in one run of 0.7.0 with the old stand-in, so the failure depends on timing, and its cause is likely but not shown.
