# A consent stands again if the agent dies as it uses it, and the region is lost

**Found by** the fixer of [two lost files](two-lost-files-lose-a-consent.md), from reading the code. It was shown on `ConsentKeeper` alone, since it takes a death within some microseconds.

**Promise.** One consent sets the clock back once.

**How it showed.** The agent died between the publication that used a consent and the end of that round. The region was lost, so the successor made a new page. It found the consent standing there.

**Cause.** [The page's copy decides](lost-page-brings-back-a-spent-consent.md), by whether the page names a later consent. But a new page starts with the old one's copy, and names none.

**Fix.** The page's copy says that it was about to be used. On a new page, that counts as spent.

**Test.** `KeptConsents.OneThatWasUsedNeverStandsOnANewPage`, in tests/agent/consent_keeper_test.cpp, tries each set of lost files.
