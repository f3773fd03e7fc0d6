# A step of the reference or a leap went into a logged length

**Found by** the tester of the core.

**How it showed.** After a step of -0.9 s a dropout of 2.03 s was logged as 1.14 s, and after +0.9 s one of 0.29 s as 1.20 s. The audit blamed the system clock. A leap's wrong stretch was listed twice, once with the leap in it.

**Cause.** A length was the difference of two times on a clock that had stepped between them.

**Fix.** After an alarm, the length is at least the counter's. A step forward is left out only if UTC shows it too. The counter alone would do for a device, but it may stand still in a suspend, and that time would become good.
With a steady system clock, the doubt has the dropout's cause. A wrong stretch is logged once, and ends when it was logged at the latest.

An agent that was restarted within such a dropout still logged the step, until [the offset was handed on](new-timescale-shortens-a-lost-pages-dropout.md).

**Tests.** `StatisticsTest.AStepOfTheReferenceIsNoPartOfItsDropout`, `WatchTest.ALeapsWrongStretchIsListedOnce` and `HostHistoryTest.AWrongStretchHadEndedWhenItWasLogged`.
