# `events --utc` gave an empty list for dropouts in the daemon's absence

**Found by** the tester of the tools.

**How it showed.** While only the standby served, UTC dropped out for 0.5 s. The command printed nothing and exited 0. The line came when a daemon was back.

**Cause.** Only a daemon writes the log. The standby keeps the last eight dropouts in the notes.

**Fix.** If the period reaches into the daemon's absence, the command lists what the log has, says that the rest waits for the daemon, and exits 3. To read the notes would have tied the command to their whole layout, and eight lines would still not be all.

**Test.** `test_the_dropouts_of_utc_are_not_said_to_be_listed_while_only_the_standby_serves` in tests/tools/cli/test_who_serves.py.
