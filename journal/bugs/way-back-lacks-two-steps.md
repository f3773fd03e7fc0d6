# The guide's way back to 0.5.0 lacks two steps

**Found by** the tester of the roll-out, as two bugs.

**How it showed.** A guest with a moved state folder could save no calibration. A controller that required `cotime-wait.service` did not start, though dpkg had said that applications notice nothing.

**Cause.** The guide undid the new settings, but not what 0.6.0 has an operator put into units. No test had followed it with those in place.

**Fix.** The guide has both steps, for hosts too, and dpkg's message names what goes at once. Keeping the unit until the reboot would only move the failure to that boot. Editing the operator's units from a package's script is worse than either.

**Where else.** We went through 0.6.0's other steps for upgrading. The group `cotime` stays after going back, so `SupplementaryGroups=` does no harm.

**Test.** `test_after_the_way_back_a_controller_starts_and_a_moved_folder_is_written`, in tests/packaging/test_guide_steps.py.
