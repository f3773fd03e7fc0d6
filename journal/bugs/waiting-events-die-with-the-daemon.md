# Events that waited for the disk died with the daemon

**Found by** reading the daemon's event log, after [the same bug in the agent](waiting-events-lost-at-a-restart.md).

**How it showed.** While the daemon's disk failed, a guest had a dropout and was then shut down. The daemon was restarted, and the disk was mended. `cotime events` listed nothing, and did not say that anything was missing.

**Cause.** Waiting events were only in the daemon's memory. The next daemon recovers them from the guest's report, or counts them from the next number of the same boot. A guest that has stopped or rebooted has neither.

**Fix.** Until the disk has taken an incident, the daemon also keeps it in the file `unlogged` among the regions. That includes those seen while a hung disk keeps the log from being read. The next daemon logs those that the log lacks.

| option | outcome |
|---|---|
| Keep only a count | Not built. The events themselves take the same file and the same writes |
| Hold the roll call back while events wait | Not built. The next daemon would log a planned stop under the number of the lost dropout |

**Cost.** Two small writes to shared memory for a look that finds an incident. The file ends with the host's boot, and holds 128 incidents of a guest.

**Test.** `test_the_next_daemon_logs_what_the_disk_never_took`, in tests/tools/cli/test_gaps_in_the_record.py.
