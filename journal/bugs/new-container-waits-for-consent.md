# A new container under an old name waited for consent

**Found by** the tester of the core, when the [bequest](../bequest.md) was new.

**How it showed.** A container was made anew with the name and the page's path of an earlier one, after the host's time had gone back. It started at the old clock's time with no bound, until `cotime new-epoch`.

**Cause.** Its agent found an empty folder, and a region with a bequest of this boot. So does one whose folder was deleted under running applications, and that one must not set their clock back.

**Fix.** The two now differ. If the region's claim names another container, and [nobody has that region](../who-has-a-region.md) or a lost one of its name, no handle is left. The agent then sets its clock afresh, in an epoch with a drawn id. With the timescale's own id, a tester saw time go back within an epoch.
If the host's timescale is the same, or a holder cannot be ruled out, or the last agent was of 0.6.0 and named no container, the old clock still binds.

**Tests.** `Identity.ANewContainerUnderAnOldNameOwesNothingToTheOldClock`, and `test_a_new_container_needs_no_consent_to_be_behind_the_last` with real containers.
