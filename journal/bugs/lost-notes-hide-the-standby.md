# Lost notes hide the standby, or dismiss it

**Found by** [the independent check of the standby](../reviews/standby-check.md), which deleted, cut and zeroed `daemon.notes`, and deleted the whole folder of regions.

**How it shows.** The daemon makes its other files again, but makes its notes only as it starts. No reading was wrong in any of these cases.

| the notes are | the standby | `status` says |
|---|---|---|
| deleted, alone or with the folder | goes on serving, since both still map the file. A new standby cannot join | `unknown`. With the daemon dead it says that nobody serves, while guests are SYNCED |
| cut short, or zeroed while no daemon runs | stands down. The daemon's next failure is then an outage | `unknown`, or `unused` if they were zeroed |
| zeroed beside a daemon | goes on serving | `incomplete` |

For a daemon that its packaged unit has started, `unused` becomes `absent`. That is a warning, and so is `unknown`. A restart of the daemon ended every case.

**Cause.** The standby's lock and its signs of life are in that file, and the tools find both by its name.

**Why it is open.** A running daemon would have to move to a new file while its responders, and the standby's, write the old one. A fault of the reference that is noted there during the move would be lost, and that could give a false bound. The present behaviour only ever understates the standby.

**A second reader** [found one thing left to try](../reviews/proofs-second-reading.md#the-rows-that-had-no-verdict-as-of-aa4235be): calling the standby's state unknown.

**What was fixed.** The tools took missing notes for a host on which no standby had ever run. They said `unused`, and the doctor said `ok`. Every daemon since 0.7.0 makes the file, so beside a daemon's lock they now say `unknown` if they cannot read its head.
`doctor` and `top` warn, the doctor gives the cure, and the metric is 5, which fires the alert. A user who may not read the file gets the same state. With no daemon, lost notes still look like a folder in which none has run.

**Test.** `test_status_shows_a_standby_whose_notes_were_deleted` in `tests/daemon/test_standby.py` is expected to fail, since it asks for the standby's process id. `test_the_standby_is_unknown_beside_a_daemon_whose_notes_are_lost_until_it_restarts` in `tests/tools/cli/test_who_serves.py` checks the warning and the cure.
