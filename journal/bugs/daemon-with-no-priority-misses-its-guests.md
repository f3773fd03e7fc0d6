# A daemon that may interrupt no controller cannot serve guests beside staggered loops

**Found by** the simulator. It is what remains of [an earlier bug](late-beside-real-time-loops.md). **Open.**

**How it shows.** If real-time loops never leave two cores free at once, guests stay out of SYNCED, perhaps for good. Their bounds stay true. The packaged daemon is not affected on its default settings.
The tester of the exchange saw the same with `rescue_priority = 1`, beside 5 kHz loops of 80%. That priority outranks no loop either.

**Cause.** Daemon and agent then never run at the same moment. So each message waits for a switch of tasks on one core, or for a gap on another.

**No design can do better on our hardware.** `experiments/hand_over` passes a flag between two processes on one idle core, which yield to each other and do nothing else.
The quickest of 1.2 million round trips, in six runs on an AMD EPYC VM, took 2.62 µs, and the medians were 3.3 to 4.0 µs. SYNCED needs 1.87 µs. A guest in a VM would add an exit and an entry to that.

**Test.** `test_marked_guests_of_a_daemon_with_no_priority_are_back_within_3_s_beside_staggered_loops`, in tests/daemon/test_turns.py, is expected to fail.
