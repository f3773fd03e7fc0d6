# A stamp from a stretch that was found wrong still converted as SYNCED

**Found by** the tester of recorded histories, in a soak with unmarked jumps.

**How it showed.** The counter jumped by 100 µs while the agent was between an exchange and its publication. A stamp from then converted with a bound of 60 ns for good, though the audit called that moment wrong. That befell 56 of 256 guests that were stopped within a round.

**Cause.** A publication with a new exchange cleared every earlier generation. But readers use the last of those until the publication, which is after the exchange.

**Fix.** An exchange confirms only the generations that had ended before it. If a handover has come in between, it confirms nothing new. The same trial then gave 0 of 128.
A bend's first four quanta belong to the new generation, and a bridge's pairs are stamps, so both are covered.

**Not built:** sparing the stamps of that generation whose time is before the exchange. A small jump back gives a later stamp an earlier time, and the list on the page has no room for times.

**Cost.** A finding takes the bound from one more round of stamps.

**Test.** `Stamps.AreNotConfirmedByAnExchangeThatCameBeforeThem`.
