# `22:00-06:00` was read as one time

**Found by** the tester of stored data. A first fix refused only zones that do not exist.

**Cause.** A night shift and a time six hours west of Greenwich are the same text.

**Fix.** `HH:MM-HH:MM` is refused if it could be a range of up to 16 hours, which is two shifts. The message gives the spelling of the zone that cannot be a range. With seconds, or after a `T`, it is a time.
Refusing every such text would be simpler, but nobody means 23 hours by `06:00-05:00`, and 0.6.0 took it.

**Test.** `Period.TakesNoNightShiftForATimeInAZone`.
