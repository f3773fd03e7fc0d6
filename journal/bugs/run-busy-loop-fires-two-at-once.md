# Under `cotime run`, a busy second loop fired every other time off its tick

**Found by** the tester of applications.

**How it showed.** Two loops of 1 kHz had 550 µs of work each, and made no call for a deadline that had passed. The second one's periods were 550 and 1,449 µs in turn, for good.

**Cause.** Its delay and its work came to over a period, so it ran a second pass with no call. The library took both passes for one, and so for an overrun that no step could cure.

**Fix.** The work is divided by the periods between the two calls. A delayed loop that keeps leaving deadlines out counts as crowded, whatever the sum. Without that second rule, a drawn program whose sum came within one wake-up of its period went on as before.

**Test.** `SleepingLoop.ASecondLoopThatIsOverHalfBusyAndMakesNoCallWhenLateGetsRoom`, and the drawn programs.
