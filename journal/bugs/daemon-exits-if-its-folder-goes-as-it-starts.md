# The daemon exited if its folder was lost as it started

**Found by** a soak of `cotime sim --random-faults`, in 1 of 56 draws that lose a file near an agent's death (seed 2730421127, with the host of tests/sim/live/test_random_faults.py).

**How it showed.** The regions' folder was emptied 7 ms after the daemon's launch. It said "cannot open daemon.lock" and exited, and no guest was SYNCED again. Under systemd it would have been restarted.

**Cause.** It makes the lock file and then opens it. A start tried again only for a ring that was lost between two such steps.

**Fix.** It tries again for the lock and for its first look at the folder too. A later fix added notes in `daemon.lock` to the start, and the test failed at one of them. They now try again as well.

**The same mistake elsewhere.** The test removes the folder after each `close` of a start in turn. The agent survived that for its regions and for its clock's folder.

**Test.** tests/daemon/test_losses_at_a_start.py. Without the fix it fails at the seventh step.
