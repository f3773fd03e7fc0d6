# `cotime run` stepped the clock of a steered loop when the phase moved a little

**Found by** the tester of applications.

**How it showed.** A loop that followed its drives was reported as left alone. The host's clock was stepped by 120 µs, and the program's clock then jumped by as much.

**Cause.** A correction of under an eighth of a period passed for drift.

**Fix.** While a loop is steered, a correction of over 10 µs that follows a disruption or an untrusted time is a move, and the clock stays. A limit on the size alone was weighed, but a late poll or a time daemon's slew would pass for a move.

**Cost.** A move of up to 10 µs still reaches the program's clock.

**Test.** `SteeredLoop.IsNotMovedByASmallLeapOfTheSchedule`.
