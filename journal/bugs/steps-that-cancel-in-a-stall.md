# Two steps that cancel while the daemon is stalled leave UTC wrong for good

**Found by** the reviewer of the promises, from the code.

**How it showed.** With a steering limit declared, the daemon does not run for 1 s, in which the system clock steps by 0.5 s and back. Afterwards a reading from between the steps translated 0.5 s wrong, with a bound under 1 µs. The manual allows a step to mislead for 20 ms.

**Cause.** A gap between two looks was bridged at any length if the two agreed with the limit. We had deleted the same bridge [for a daemon that is down](small-step-in-an-outage-stays-wrong.md), and kept this one because one small step cannot hide in it.

**Fix.** One rule for both: a gap of over 20 ms between looks has no bound.

**Cost.** Samples from a stall of the daemon that lasts over 20 ms never get a bound in UTC or TAI. Their readings of the reference keep theirs.

**Test.** `Declared.StepsThatCancelWhileTheDaemonIsStalledLeaveNoWrongBound`. The test that asked for a bound in a stall now asks for none.
