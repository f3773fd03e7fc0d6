# A pause in a guest's first second makes SYNCED time bad

**Found by** the tester of the clients. **Open,** with no test and no attempt yet.

**How it shows.** A guest has a marked, frozen pause within a second of its boot. Its own audit calls the SYNCED time before that, up to 0.8 s, `not_yet_synced`.

**Cause,** by reading only. The line for the first SYNCED is logged after the pause, and its age is measured by a counter that stood still. So the boot seems to end too late.

**Run again for 0.8.0,** by a second reader who found it missing from the known issues. It has had a test and an attempt since then.
A guest that is a process was frozen for 1 s and marked, 0.1 to 0.7 s after it was first SYNCED. In seven runs of seven, its audit called all of that SYNCED time bad. With the pause after 2 s, the time was good.

The logs bear out the cause. One line for the first SYNCED was logged 1.4 s after its round, and gave its age as 0.4 s. The main thread ran before the timing thread had made a report after the marker, so it had nothing to date the pause by.

**Tried.** [A patch](../../experiments/witnesses/age-by-the-host.patch) takes the age from the host's published time. In three runs of three, the SYNCED time was then unknown, where it had been bad.
It is not in the product. It cannot help while no daemon runs, and in one of those runs it made an earlier line 0.9 s too old. The live tests of the audit have not been run with it.

**Test.** `LogInACrowd.ALinesAgeIncludesAPauseThatFollowedItsRound` is expected to fail. Its promise holds with the patch.
