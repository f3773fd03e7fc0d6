# A new daemon trusted what the last one would have doubted

**Found by** the tester of the time sources.

**How it showed.** With `tai` as the reference, a step of 5 ms in an outage of 0.15 s raised no alarm. Samples then translated as SYNCED and 5 ms wrong, for good, and the guest took the blame. A restart also erased the count of steps and an open UTC dropout, and with them two alerts. And it ended the warning about a stopped ptp4l.

**Cause.** All of that was only in the daemon's memory.

**Fix.** The daemon keeps `daemon.notes` among the regions, and writes each note before what rests on it is published. A steered reference's proof goes on from the last check, so the first check of the new daemon sees a step or a breach as any other would. If a region has been served later than the notes reach, its guest loses its bound once.
The timescale's record says how far the reference can have been set back, and so much of the time ahead gets no translation. If only the disk's copy is left, that is a whole second.

| option that lost | why |
|---|---|
| An alarm at every start | Each restart would be a dropout |
| Judge by the timescale's record | It is up to 250 ms old, so it would pass a step that is outside a guest's bound |
| Keep the evidence in the regions | A guest can write it, and there is no room |

0.6.0 leaves no notes, so the upgrade [goes by the timescale's record](upgrade-checks-the-reference-coarsely.md). We first believed notes that had lain through a way back to 0.6.0, which made all that time one outage. A tester found that, and they are now dropped.

**Test.** tests/daemon/utc/test_restarts.py, and `test_a_ptp4l_that_has_stopped_is_missed_by_the_next_daemon_too`.
