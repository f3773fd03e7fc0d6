# Guests that shared a state folder rotated their log away

**Found by** the tester of stored data.

**How it showed.** 24 guests were marked together six times. 70 of the 144 dropouts were left.

**Cause.** Each agent found the file full and rotated it. Four rotations push everything out.

**Fix.** An agent rotates under a lock on the full file, and only if that still has the name. One that cannot get the lock appends, so a file may pass its size by a line for each guest.
Waiting for the lock would let a paused guest stop the others' logs. A lock on the folder could be held by any user who may read it.

**Tests.** `EventFiles.WritersThatFindAFileFullTogetherRotateItOnce` and the one after it.
