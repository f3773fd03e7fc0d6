# A guest could take the blame for a step of the reference

**Found by** the tester of the core.

**How it showed.** Among 24 guests, about one step of `tai` in six, of 2.5 µs, made some guest widen its envelope fourfold until its next boot. The doctor then blamed its oscillator.

**Cause.** A responder served for up to 250 µs between two checks of the reference. A guest's whole round fits in that, so it could meet the step before the alarm.

**Fix.** On a steered reference, each exchange ends with a check, and the Follow_Up is sent only if that passes. No stamp is then vouched for before it has been checked, as was already so for the published time.
The agent could instead take back a conviction if an alarm follows. But it cannot know that the two have one cause.

**Test.** `test_a_step_within_an_exchange_is_not_laid_to_the_guests_oscillator`. It needs a single responder. With four, another raised the alarm in time, and our first test passed without the fix.

**Cost.** One more read of a steered reference in each exchange, after its stamps. `raw` cannot step while a responder runs, and pays nothing.
