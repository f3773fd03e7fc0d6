# The watchdog kills an agent that stops beside a hung state disk

**Found by** the tester of the fix for [files that are put back](file-put-back-brings-a-spent-consent.md), on the programs. It is older than that fix.

**How it showed.** A silent FUSE mount covered the state folder, and the agent had its watchdog. After `SIGTERM` it was killed in 2 runs of 3, 1.1 s later, with the message that it had hung.
In the third it ended with status 0 after 1.3 s. Beside a full or read-only disk it took 0.02 s. No reading is affected.

**Cause.** A stop gives the disk a second for the calibration and 200 ms for the log. Neither of the agent's pulses beats meanwhile, and the watchdog's patience is one second.

**Fix.** Before it kills, the watchdog asks the kernel whether the timing thread still exists. If that has ended, the agent is stopping, and gets one more second. A stop that really hangs is still killed, and the pulses and the rescuer are as they were.

These were weighed, and not tried.

| option | why not |
|---|---|
| End the pulses at the stop, or give them a long rest | The rescuer goes by the same pulses, so an agent that a real-time task starves could not finish its stop |
| Wait less for the disk | A slow disk would lose the last save |
| Beat during those waits | It looks right, but changes every stop to mend a message and an exit status |

**Test.** `test_an_agent_stops_cleanly_beside_a_disk_that_hangs`, in tests/storage/store/test_ailing_disks.py.
