# A pause in a guest's first second makes SYNCED time bad

**Found by** the tester of the clients. **Fixed.**

**How it shows.** A guest has a marked, frozen pause within a second of its boot. Its own audit calls the SYNCED time before that, up to 0.8 s, `not_yet_synced`.

**Cause,** by reading only. The line for the first SYNCED is logged after the pause, and its age is measured by a counter that stood still. So the boot seems to end too late.

**Run again for 0.8.0,** by a second reader who found it missing from the known issues. It has had a test and an attempt since then.
A guest that is a process was frozen for 1 s and marked, 0.1 to 0.7 s after it was first SYNCED. In seven runs of seven, its audit called all of that SYNCED time bad. With the pause after 2 s, the time was good.

The logs bear out the cause. One line for the first SYNCED was logged 1.4 s after its round, and gave its age as 0.4 s. The main thread ran before the timing thread had made a report after the marker, so it had nothing to date the pause by.

**Tried first.** A patch took the age from the host's published time. In three runs of three, the SYNCED time was then unknown, where it had been bad.
It could not help while no daemon ran, and in one of those runs an earlier line was 0.9 s too old. By reading, that is the age which is allowed for a line from before the clock was set, with or without the patch.

**Fix.** When the counter cannot date a line, its age is at least the time from its round to the host's published time, or to the marker's date, which needs no daemon. Both must be on the round's timescale, and the round must have had a bound.
That is about the age which the line gets anyway if the timing thread runs first. A greater age makes no time good, since only the record does that. No stored format changes.

We froze a guest that is a process for 1 s and marked it, 0.15 to 0.6 s after it was first SYNCED. The daemon had been killed in half of the runs.

| the SYNCED time before the pause | bad | unknown |
|---|---|---|
| before the fix | 4 | 4 |
| with it | 0 | 8 |

**With no daemon and a marker that has no date,** nothing of the host's shows the pause before the next exchange. We first thought that the line must wait for that exchange, so that an agent which died meanwhile would lose it.
But a line is dated by the guest's own system clock, and its round came after the log's last tick. So under a new marker that nothing dates, the age is the time since that tick, by the guest's uptime. That is at most a second too much.

**Tests.** The `LogAfterAPause` tests are in tests/agent/event_log_test.cpp. The one for this case had a pause that no clock of the guest showed, and now waits through a real one.
