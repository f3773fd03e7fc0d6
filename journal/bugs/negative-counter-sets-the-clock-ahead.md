# A counter that is below zero at the first sync sets the clock ahead

**Found by** the fifth tester of the core, in a recorded run under drawn faults. 0.4.0 does not show it.

**Promise.** SYNCED returns within 3 s, after a marked jump of any size.

**How it showed.** A guest with a counter file booted while the daemon was down, and a marked jump took its counter 73 s below zero. When the daemon returned, the clock was set 73 s ahead, in HOLDOVER with a true bound, and was slewed back at half speed.
The jump is not needed. A guest that boots with its counter at -100 s is set 100 s ahead, and one at +1 s is SYNCED in 0.2 s. A TSC is never below zero, so this takes a counter file.

**Cause.** `TimingLoop::perform(Check)` started each model no earlier than the one in force. A clock that is not yet set has its anchor at 0, so the first model was made for the moment when the counter will reach 0. The page then found the counter below the model's start, and lifted the clock to it.

**Fix.** That rule is skipped for a clock that is not set, as `Writer::next_switch` already did.

**Test.** `test_the_first_sync_is_right_though_the_counter_is_below_zero`, in tests/agent/test_epochs.py. A first version, which only waited for SYNCED with the counter three years below zero, passed without the fix. It now also asks for the first epoch and no disruption.
