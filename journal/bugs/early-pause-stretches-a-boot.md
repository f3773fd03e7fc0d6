# A pause in a guest's first second makes SYNCED time bad

**Found by** the tester of the clients. **Open,** with no test and no attempt yet.

**How it shows.** A guest has a marked, frozen pause within a second of its boot. Its own audit calls the SYNCED time before that, up to 0.8 s, `not_yet_synced`.

**Cause,** by reading only. The line for the first SYNCED is logged after the pause, and its age is measured by a counter that stood still. So the boot seems to end too late.
