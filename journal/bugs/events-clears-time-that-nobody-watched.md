# `cotime events` gave an all-clear for time that nobody watched

**Found by** a tester of the operator's tools, on 0.5.0.

**How it showed.** On a host, `cotime events GUEST --since A --until B` printed "No dropouts." and exited 0 for a day before the installation, for tomorrow, and for an hour in which the VM ran, and dropped out, on another host.
In a guest, a period that lay wholly inside one long dropout gave an empty list.

**Cause.** A log holds only trouble, so its silence meant both "all was well" and "nobody looked". Five earlier fixes, the other `events-` files here, had each closed one way to that silence. In a guest, lines were chosen by the moment of their writing, and none is written in the middle of a dropout.

**Fix.** An all-clear now needs evidence. The daemon and the agent each record the stretches in which they watched (src/monitor/coverage.h), and whatever part of a period lies outside them is named, with exit code 3.

- A stretch begins at a look that finds the guest SYNCED. A guest that never got there has no dropout either, and must not pass for sound.
- It reaches only to the last look that a later report of the same agent confirms. A dead agent's last report goes on saying SYNCED for 30 s, and proves nothing.
- It names the last line that its watcher logged. Gaps in the lines' numbers already showed a lost middle or beginning. This shows a lost end, which [nothing could before](events-calls-a-gap-quiet.md). It also means that the record and the log need no order between their writes.
- In a guest, a line stands for the time from its dropout's start until the next SYNCED. It now notes how long after its round it was written.

| option that lost | why |
|---|---|
| A line in the log at each start and stop | A crash writes no stop, and then the watch has no end |
| A line in the log every few seconds | At 100 bytes every 5 s, a guest's 256 KiB on the host would hold under 4 hours, and the dropouts would go with them |
| Record only the stretches that were SYNCED, and let the listed dropouts fill the rest | It needs no tie to the log. But the two are dated by different readings of the clock, so every dropout would have slivers of unknown time at its ends |
| Flush the record | 512 flushes a second on a full host. A record that is behind only says less |
| Go on across a daemon's restart, since the agent's counts are cumulative | It would be true if no count had moved, and is left to a command that judges good and bad. The rule here is simpler to state |
| Put the stretches in the JSON list | A program that counts its entries would take them for dropouts. The exit code tells it |

None of these was built. They were weighed on paper.

**A wrong first try.** A silence of over 5 s ended the stretch, and the next look began a new one at once, on the same stale report. A unit test showed it. A look that finds no new report now changes nothing.

**After a first use.** `--at` added its five minutes to the future and to the day before, so a question just after a page always exited 3. Its margin now stops at the present, and a date has none. Today's date and the present minute still exited 3 every time, for their rest, so a script could not tell a quiet day from a dead daemon.
A day, minute or second that has begun now ends at the present too. One that has yet to begin exits 3.

**Cost.** 128 idle guests on 3 cores, in % of a core over 9 s, alternating with a build that records nothing. The runs differ by as much as the cost.

| | without | with |
|---|---|---|
| daemon, which writes each guest's record every second | 6.8, 6.6, 8.7 | 7.7, 8.8, 7.8 |
| all agents, which write theirs every 4 to 5 s | 33.0, 32.3, 35.3 | 34.8, 37.6, 34.2 |

A question about all 128 up to the present took 1.4 to 1.5 s, for which it waits on the record. A slower pace on the host would trade that for CPU, and is untried.

**Tests.** tests/tools/cli/test_unwatched.py, and tests/storage/events/record_test.cpp. The record has [since been redesigned](../audit.md), and now spans restarts.
