# Lost notes hide the standby, or dismiss it

**Found by** [the independent check of the standby](../reviews/standby-check.md), which deleted, cut and zeroed `daemon.notes`, and deleted the whole folder of regions.

**How it shows.** The daemon makes its other files again, but makes its notes only as it starts. No reading was wrong in any of these cases.

| the notes are | the standby | `status` says |
|---|---|---|
| deleted, alone or with the folder | goes on serving, since both still map the file. A new standby cannot join | `unused`. With the daemon dead it says that nobody serves, while guests are SYNCED |
| cut short, or zeroed while no daemon runs | stands down. The daemon's next failure is then an outage | `unused` |
| zeroed beside a daemon | goes on serving | `incomplete` |

For a daemon that its packaged unit has started, `unused` becomes `absent`, which is a warning. A restart of the daemon ended every case.

**Cause.** The standby's lock and its signs of life are in that file, and the tools find both by its name.

**Why it is open.** A running daemon would have to move to a new file while its responders, and the standby's, write the old one. A fault of the reference that is noted there during the move would be lost, and that could give a false bound. The present behaviour only ever understates the standby.

**A second reader** [found one thing left to try](../reviews/proofs-second-reading.md#the-rows-that-had-no-verdict-as-of-aa4235be): calling the standby's state unknown.

**Test.** `test_status_shows_a_standby_whose_notes_were_deleted` in `tests/daemon/test_standby.py`.
