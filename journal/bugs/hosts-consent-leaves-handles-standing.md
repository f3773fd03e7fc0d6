# A consent from the host set the clock back, but not the running applications

**Found by** the tester of the clock's files.

**How it showed.** `cotime new-epoch NAME` ran while the agent was down, and page and ceiling were then deleted. A new application was SYNCED, and a running one stood 992 s ahead.

**Cause.** The agent used the consent by starting afresh, which releases no handle. It then dropped the consent, which named an epoch that it no longer knew.

**Fix.** The agent copies the consent to the new page, and [each handle judges it](spent-consent-sets-handles-back.md) by its old files. That also works if the region is new, or the clock starts from a marker's date.
The host is answered only once the new clock has a time, so an agent that dies sooner takes no consent along.
The tester of the fixes found that a marker on the timescale before still held the new clock up. Its date now gives way to the consent, as the bequest does.

Three fixes came before that one.

| fix | outcome |
|---|---|
| Release the handles after any loss | The tester of the fixes saw a needless consent begin an epoch |
| Do not start from a marker's date while a consent stands | CI found a clock with no time |
| Take the epoch from the bequest | An old copy of the region set handles back |

**Tests.** `ConsentsAndHandles.OneThatNoAgentHasReadReleasesThem`, and the four after it.
