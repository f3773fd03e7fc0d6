# A reader's lock kept the daemon out, or let a second agent in

**Found by** the tester of the guards.

**How it showed.** A shared lock on `daemon.lock` made each later daemon exit 3. One on a lent region left the agent with no lock, so a second agent of that name ran beside it.

**Cause.** The owner's lock was on a file that others can read.

**Fix.** The owner still locks the file itself, where earlier releases look. If only readers are in the way, it locks a private file beside it. Each claimant locks one of the two and then looks at the other.

**Tests.** `test_a_readers_lock_keeps_no_daemon_out_and_lets_no_second_one_in` and `test_a_readers_lock_lets_no_second_agent_in`, in tests/daemon/test_marking.py.
