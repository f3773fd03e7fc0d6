# A marked jump during a handover refuted a shared oscillator

**Found by** the seventh tester of the core, on the programs after 0.4.0.

**How it showed.** A guest's page was cut short, and within 12 ms the guest was paused, marked and its counter moved. In some 200 such pauses, on two guests, the agents counted four contradictions.
Each one gives up a shared oscillator until the guest reboots, though nothing about it was false. With the page left alone there were none.

**Cause.** The timing thread never waits for the thread that hands over to a new page. While that held the lock, `Writer::check` said "no disruption" without having looked.
Nothing was published, so no reading was wrong. But the round's samples and the counter's new value went to the synchronizer, which had not heard of the marker.

**Fix.** A round whose last check could not look ends there: its samples are not used, and the clock is not steered. The next check that can look reports the marker.
To treat such a round as disrupted would also do, but would throw away the evidence at handovers that had no marker. The cost is the samples of the rounds that fall in a handover.

[The other way](marked-jump-refutes-the-line.md) for a value from beyond a marker to reach the synchronizer was closed earlier.

**Test.** `test_a_marked_jump_in_a_handover_refutes_nothing`, in tests/agent/test_pauses.py, stops the agent as the new page takes its name, and jumps either way. Without the fix the oscillator is refuted.
