# A daemon with no real-time priority cannot serve guests beside staggered loops

**Found by** the simulator. It is what remains of [an earlier bug](late-beside-real-time-loops.md). **Open.**

**How it shows.** If real-time loops never leave two cores free at once, guests stay out of SYNCED, perhaps for good. Their bounds stay true. The packaged daemon may take a priority, and is not affected.

**Cause.** A quick exchange needs the daemon and the agent to run at the same moment, and with no priority neither can take a core from a loop. We know of no cure.

**Test.** `test_so_are_those_of_a_daemon_with_no_priority`, in tests/host/test_turns.py, is expected to fail.
