# A handle on an ended page puts later stamps in its old epoch

**Found by** the tester of the clients and connectors, in a soak with lost files.

**How it showed.** A sampler took stamps, and a second handle only converted them. The region was deleted, so the agent began a new page and a new epoch. That page was then moved away before the second handle had followed. Until the agent replaced it, that handle gave all of some 700 stamps from the new epoch the id of the old one. They were unbounded, and had the right times. With either fault alone, none was wrong.

**Cause.** A stamp whose entry is not on the page takes the page's epoch if its generation lies between that epoch's first and the head. An ended page's head is moved on by 2^58, so that range takes in every generation of the pages after it. Any handle that cannot follow would do the same.

**Fix.** An ended page vouches for no stamp's epoch, so each gets a private one. The page could note its last true generation, but the agent of release 0.4.0 would not.

**Cost.** Such a handle's own earlier stamps are in a private epoch too, until it has followed. They had no bound there anyway.

**Test.** `Damage.AHandleThatCannotFollowPutsNoLaterStampInItsOldEpoch`, in tests/clock/page/damage_test.cpp.
