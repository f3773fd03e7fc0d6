# The sleep hook, a new timescale and an unreadable device called right readings wrong

**Found by** the testers of recorded histories, of stored data and of the core.

**How it showed.** The host's sleep hook made 8 of 8 guests log `found_wrong`, and 1,976 of 14,320 earlier stamps lost their bound. No reading had been wrong. A PTP device that failed its reads for 50 ms did the same.

**Cause.** Every alarm convicted the time since the last exchange. That is right only for one that follows a fault of the reference.

**Fix.** An alarm that says nothing against the past is a *warning*: the hook's, any under a hold, and the end of a timescale whose reference cannot be set. It closes the question, as a marker does. A failed read sets a flag with its warning, which leaves the question to the next exchange.
Warnings count in the upper byte of the signal's count, so an agent that was down still sees whether a real alarm was among them. Older programs take them for alarms.

| option that lost | why |
|---|---|
| A flag on the last alarm alone | A step and then a suspend would excuse the step |
| A word beside the signal | It cannot change in the same instruction |
| Let the next exchange decide every alarm | A real suspend moves the counter, which would convict all the same |

A change of clock source, a withdrawn TSC and a new timescale of a settable reference still convict. The daemon learns of those only afterwards.

**Cost.** Each kind of alarm now wraps after 256, and not 65,536, if no agent looks in all that time.

**Tests.** `Stamps.AreFoundWrongByAnAlarmOnlyIfItCameAfterwards` and `Questions.OfAnUnreadableReferenceAreLeftToTheNextExchange`.
