# In a quick crash loop, guests named a standby that did not exist

**Found by** the tester of the standby, with daemons that lived for 0.12 s.

**Cause.** A guest infers a standby from a time that moves beside a serial that stands still. Each daemon counts from 0, and these died before their first tick.

**Fix.** Each daemon also writes a random mark, in the last two spare bytes of its announcement. A random first serial would not do, since agents see a restart by its fall. An agent or a daemon of 0.8.0 behaves as before.

**Test.** `test_guests_can_tell_apart_daemons_that_die_before_their_first_tick` in tests/tools/cli/test_who_serves.py checks the mark. The agent's answer in such a loop depends on the machine's speed, and was checked only by the tester's script.
