# The sampler example stopped at a new epoch that was behind

**Found by** the tester of the clients.

**How it showed.** `cotime new-epoch` set the clock back by an hour. The sampler printed nothing more, though the clock was SYNCED.

**Cause.** It worked out a block's 250 deadlines from one reading, and ignored what the waits returned. The rest of the block lay an hour ahead.

**Fix.** It is paced by a cycle, which starts again in a new epoch. Checking each wait's result would not do, since the epoch can change between two waits.
Our first version took one sample a tick, and on a busy machine lost at least 13 in every block. It now takes the missed ones too, as from a converter's queue.

**Test.** `test_the_sampler_example_goes_on_in_a_new_epoch_that_is_behind`, in tests/daemon/utc/test_hosts.py.
