# `doctor --cell` passed a harsh chronyd beside ptp4l

**Found by** the tester of outside software.

**How it showed.** With `makestep 1 -1` and no `maxslewrate`, the verdict was healthy.

**Cause.** The settings were read only if the source's program was chronyd, and only from the default file. Settings that were not read were graded `ok`.

**Fix.** The doctor finds each chronyd that steers the clock in the daemon's network namespace, and reads the file or directives on its command line. What it cannot read is BROKEN.

**Cost.** It reads the file as it is now, so it cannot tell that chronyd has yet to be restarted after an edit.

**Test.** `test_the_doctor_finds_debians_chronyd_too_harsh_for_a_cell_and_the_manuals_gentle` in tests/daemon/utc/test_chronyd.py.
