# After a step back of the reference, a marker's date puts a member below an observer

**Found by** a tester of the clock, once in 150 drawn sequences of faults, at 209 µs. Release 0.6.0 has it too.

**How it showed.** The reference is `tai`, and the agent is down. An observer reads SYNCED, the reference is set back, and the guest is marked. A member then read lower in the same epoch, with no bound.
The gap was the time since the agent's death, 0.3 to 0.8 s. It showed with the daemon down for any step, and with it running for steps that keep the timescale.

**Cause.** A date was taken to lie above every earlier SYNCED reading, so the [trails](member-reads-below-an-observer.md) were not asked. That is true only of a reference that cannot be set.

**Fix.** With any other, the trails count too if an alarm has come since the agent's last publication, or the region has no host's time. Whoever marks takes that time away if no daemon runs, since nobody would have seen a step.
The same runs then put the member 2 to 47 µs above the observer.

**Cost.** In those two states a date no longer protects against a false trail, as with [no date](undated-leap-takes-twice-its-length.md). Asking the trails at every marker on such a reference would have spread that to plain use.
After such a mark, as after any alarm, `cotime status` on the host cannot say how overdue the agent is until a daemon is back.
At first the doctor then also took a long-dead agent for a paused guest, as a tester of the fixes found. That is mended: `test_a_marker_with_no_daemon_excuses_no_earlier_silence`.

**Left.** A daemon that is hung, or has yet to see the step, raises no alarm. That case, and a program with no trail, are as [a marker with no date](member-reads-below-an-observer.md) and no trail.

**Where else.** `cotime mark` and libvirt's hook now share one routine. The daemon's own markers, and `cotime qualify`'s, come while it runs. A date that is too high keeps order, and is no higher than the reference.

**Tests.** `Order.NorAfterADateThatAStepOfTheReferenceHasSpoilt` and `test_a_marker_after_a_step_that_no_daemon_saw_puts_no_member_below_an_observer`.
