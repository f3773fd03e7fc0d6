# After a restart with other floors, the old line is served although exchanges show it wrong

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** A guest on a shared oscillator, with `max_unchecked_s = 300`, exchanged for 20 s. Its agent was restarted with another floor, and its counter's rate changed by 0.2 ppm. The daemon ran throughout.
After 14 s readings were SYNCED and 2,782 ns wrong, with a bound of 132 ns and no contradiction counted. With the default of 30 s they were 740 ns wrong, and outside their bound for 3.2 s.
With the same floors, the line was refuted within 0.6 s, at an error of 123 ns.

**Cause.** `Evidence::resume` starts from the old model's wide bound, that of an own oscillator. `Policy::keep_lock` publishes the old, narrow model again for as long as the new evidence cannot match its promised end.
Nothing compares that model with the new proof.

**Fix.** An agent with other settings withdraws the old bound in its first round, as in [wider-envelope-ignored.md](wider-envelope-ignored.md). So no model outlives the evidence that checks it.

**Test.** `test_exchanges_end_a_wrong_line_after_a_restart` in tests/clock/page/test_faults_together.py.
