# The simulator blamed a second daemon that had rightly taken a new folder

**Found by** a soak of random faults, with seed 3325307862.

**How it showed.** The run failed with "a second daemon was still running". The regions' folder had been replaced 0.25 s after that daemon's launch.

**Cause.** The simulator decided at the launch that the second daemon must be refused. If the folder is replaced before that daemon has looked, and the first is slow to follow, the second finds no owner and takes it. The first then ends, as it must. There are never two owners, so the product did right.
A replacement alone did not repeat it, since the first daemon wins that race as a rule. With the first one stopped, it did.

**Fix.** The simulator replaces the folder only after the second daemon has been refused, or has had its 2 s for that. It demands the refusal as before.

**Test.** `test_a_second_daemon_is_judged_before_it_could_take_a_new_folder`.
