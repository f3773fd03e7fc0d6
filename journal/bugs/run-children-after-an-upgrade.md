# After an upgrade, the new children of a running `cotime run` were off the schedule

**Found by** the second tester of the operator's tools.

**How it showed.** They fired milliseconds off their ticks, and got no signal of lost trust.

**Cause.** Each `exec` loads the new library, which refused a ledger of another size.

**Fix.** Every ledger begins with the token, the schedule and the clock's path. For another release's, a process makes its own from those. It is then on the schedule and signals itself, but is not in the report, and its clock starts from the kernel's.
The library of 0.6.0 cannot do that, so restart each run after going back.

**Test.** `test_a_child_that_starts_after_an_upgrade_is_on_the_schedule_and_is_told`.
