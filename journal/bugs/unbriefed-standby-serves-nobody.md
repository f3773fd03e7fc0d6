# A standby that starts while the daemon is dead serves nobody

**Found by** [the reader of the standby's proof](../reviews/standby-proof.md). **Open.**

**How it shows.** `systemctl restart 'cotime*'` is an outage until the daemon serves, as it would be with no standby. The tools say `absent` meanwhile, and no reading is wrong.

**Cause.** The standby has its terms, its guests and their descriptors only from a running daemon.

**What is left to try.** It could take the terms from the notes, and the ports from the regions. It would then judge regions and a gap in the evidence by itself, which only a daemon does now. Its own descriptors would also [make every region look in use](standby-passes-for-an-application.md). Nothing was built.

**Test.** `test_a_standby_that_starts_while_the_daemon_is_dead_serves_its_guests` in tests/daemon/test_standby.py is expected to fail.
