# A handle that only converts kept wrong stamps SYNCED on a lost page

**Found by** a tester of the clients.

**Promise.** A stamp from a stretch that has been found wrong converts as unbounded.

**How it showed.** The agent was killed, the counter jumped by 1 ms with no marker, and a sampler took a stamp. The page was deleted or renamed, and the next agent logged `found_wrong`.
A second handle, which only converted, then gave that stamp as SYNCED within 158 ns, 1 ms off. After one read on that handle it was unbounded, as it was with the page left alone or the agent running.

**Cause.** A conversion made a read, and so followed a new page, [only if its own page lacked the stamp's entry](calls-stay-on-a-lost-page.md). A running agent ends the old page, which hides its entries.
An agent that cannot find the old page can neither end it nor flag them, so they looked sound for good.

**Fix.** Each conversion begins with a read, as each translation does. A handle that cannot follow takes no bound from its page once the region has gone to another.
The region's claim alone would not do: a running agent changes it before the new page has its name, and right stamps would lose their bound meanwhile.

**Cost.** One read for each call of `cotime_convert`, and so for each stamp of Python's `convert`. Right stamps of such a page now [lose their bound](stamps-lose-their-bound-before-a-handover.md) on this handle too.

**Limit.** A read notices the loss only once the old agent has been silent for half a second. Until then the handle's conversions are [as wrong as its readings](lost-page-stays-wrong-for-half-a-second.md).
If the region was lost too, the handle may follow only half a second after its first read, and its stamps keep their bound until then: in 1 run of 116. Such a stretch is [never found wrong](lost-page-hides-a-wrong-stretch.md).

**Test.** `Damage.AHandleThatOnlyConvertsTakesNoBoundFromAPageThatWasLostWithNoAgent`, in tests/clock/page/damage_test.cpp.

**The half second after the first read** came from a handle that was no longer SYNCED, and so waited to see whether the daemon was silent. Any handle with a bound can tell the age of the daemon's last word, and now does.
[One that finds its region gone](resumed-agent-publishes-on-lost-files.md) vouches only for confirmed stamps. What is left is [the time before it looks](synced-on-lost-files.md), and a handle that has no bound itself.
