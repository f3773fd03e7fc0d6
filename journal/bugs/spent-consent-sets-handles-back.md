# An old copy of a region brought back a spent consent, and set open handles back

**Found by** the developer of [the fix that caused it](hosts-consent-leaves-handles-standing.md), when CI wrote a region back.

**How it showed.** A consent from the host was used. Page and ceiling were then lost with no agent, and an old copy of the region was written back. A handle that was ahead stepped back, though nobody had asked.

**Cause.** The agent checked the consent against the epoch in the bequest. Both are in the region, so an old copy agrees with itself.

**Fix.** The agent no longer judges. It copies the consent to the new page. Each handle still maps the lost files, whose note says which epoch they were in and which consent they had heard. It applies the agent's own rule to that note, and steps back only if it is over a second ahead.

| option | why not |
|---|---|
| List spent consents in the state folder | One more place that keeps a consent, on a disk that may be late or old |
| Believe it only while `consent-guest-NAME` exists | A VM cannot see that file |
| Carry the old generations on, so that a mark from after the consent is kept | A second loss makes any mark foreign, and stamps go by the same numbers |

The tester of the fixes saw that the note holds only the last consent that was heard, so an earlier one of that epoch would count. A handle therefore also refuses one whose region has an older bequest than its files. A copy with no bequest cannot be dated so.

**Where else.** The guest's own consent rests on a token that no copy revives. A VM's next launch had [the same mistake](used-consent-reaches-the-next-launch.md).

**Tests.** `ConsentsAndHandles.OneThatWasUsedDoesNotThoughAnOldCopyOfTheRegionHasIt` and `NorDoesOneThatWasNeedless`.

**Cost.** A handle stands until `cotime new-epoch --force` if both its files were cut short or written over, or if it has the library of 0.6.0.
