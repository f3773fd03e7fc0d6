# A consent stands again if the agent dies as it uses it, and the page is lost

**Found by** the developer of `ConsentKeeper`, from reading the code. It was shown on that class alone, since it takes a death within some microseconds.

**Promise.** One consent sets the clock back once.

**How it showed.** The agent died between the publication that used a consent and the end of that round. The page was lost. The successor found the consent standing in the region.

**Cause.** Until the round ends, only the page shows that the consent was used.

**Fix.** Just before such a publication, the agent marks the region's copy as spent, and gives the page's copy a higher serial. So the page decides if it is there, and otherwise the consent is spent. If the publication is dropped, the round's end writes both again.

**Cost.** A death just before the publication, with a lost page, now [loses the consent](two-lost-files-lose-a-consent.md).

**Tests.** `KeptConsents.NorDoesItStandAgainIfThePageIsLostToo` and `KeptConsents.OneThatThePageDidNotTakeStillStands`, in tests/agent/consent_keeper_test.cpp.
