# A cycle hid a second disruption, and slept through good ticks

**Found by** the tester of the clients.

**How it showed.** A cycle of 4 s was started before the first sync. The clock was SYNCED at 0.26 s, but the first ON_TIME tick came at 11 s, where it was due at 3 s.
A second marker, 1.5 s after a first, was told 2.5 s late.

**Cause.** UNTRUSTED returns are paced at one a period, so that a loop does not spin through an outage. The pace applied to every such return, news included, and nothing ended it when the clock was good again.
The first setting of the clock also changes the epoch, and so counted as a disruption.

**Fix.** Only a clock that stays untrusted is paced. A trusted reading ends the pace, and the first setting is no disruption.

| for a disruption that came and went while the cycle was already stopped | outcome |
|---|---|
| Take it as told, as the tester suggested | The program would go on in a new epoch without any UNTRUSTED return that has that epoch. The audit checks for one |
| Return UNTRUSTED with the next tick, as for a running cycle | That uses up a tick at which the clock is good, which is the bug |
| Return UNTRUSTED at once, with no tick | Chosen |

Our first test of that last case failed with the fix too. It raised two markers before the agent had looked, and those count as one disruption.

**Tests.** `Cycle.ReportsASecondDisruptionWithinThePeriodAtOnce`, `Cycle.LosesNoTickToADisruptionThatIsOverBeforeItsNextReturn` and `CycleAtBoot.GivesTheFirstTickAfterTheClockIsSet`, in tests/clock/page/cycle_test.cpp.
