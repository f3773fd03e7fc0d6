# A marked jump back could refute a shared oscillator

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** A guest was paused just after its agent had looked for a marker, and its counter was set back under one. Its oscillator counted as refuted until it rebooted.

**Cause.** The agent read the counter after the look, and took a value from beyond the marker for a contradiction.

**Fix.** It reads the counter first, and looks afterwards.

**Test.** `test_a_marked_jump_back_just_after_the_agents_look_refutes_nothing`, in tests/agent/test_pauses.py, stops the agent there with a fault module. Without the fix the oscillator is refuted.
