# A dropout went on for ever after its guest had left

**Found by** a tester.

**How it showed.** A guest's agent was killed, and its margin ran out. Then its region was deleted. From then on `cotime events` said that `agent_silent` "goes on", and listed it in every period.
If a guest of that name came back, the whole time for which it had been off counted as that unplanned dropout.

**Cause.** The daemon logged a stop only for a guest that was SYNCED at its last look. Any other dropout stayed open until the next SYNCED. And a new daemon read only the logs of guests that were present or in the roll call.

**Fix.** A dropout ends when its guest leaves, whatever its cause, and `guest_stopped` follows it. That one does go on until the guest is back.

| case | the log |
|---|---|
| A daemon sees the guest leave | The dropout ends at that look |
| No daemon did, or one of 0.4.0 | A new daemon reads the end of every log. The dropout's length stays unknown, and the stop begins at that daemon's start |
| No daemon runs yet | The tool sees that the region is gone, and gives the length as unknown |
| The same boot comes back, as after a save | The agent's one dropout replaces both lines |

A dropout of unknown length is listed in every period up to the guest's next dropout.

The same mistake had a second form. A guest that left and came back while the disk failed got a new watch, which knew only the disk's lines, and so never ended the stop. A watch is now kept until the disk has its lines.

| option | verdict |
|---|---|
| End the dropout, and log no stop | A question about the time for which the guest was off would get "No dropouts" |
| Give the stop the next number | A restored guest's first report is the old one, and would bring a third line |
| **Give it the same number, as a repeat** | Chosen. No format changes |
| Put guests that are not SYNCED in the roll call, and end their dropouts at its date | That length could be hours short, and the file goes at a reboot of the host |

**Cost.** A daemon reads up to 256 more logs at its start, on a thread that nothing waits for.
A VM that libvirt did not launch, and that runs on without its region, is [logged as missing](deleted-region-passes-for-a-shutdown.md) from the daemon's next start. Its `region_deleted` stays in the log.

**Tests.** The last three in tests/tools/cli/test_gaps_in_the_record.py. `IncidentWatchTest.ADropoutEndsWhenItsGuestLeaves` and the three after it check the returns.
