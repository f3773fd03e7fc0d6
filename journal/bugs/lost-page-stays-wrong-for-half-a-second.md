# A lost page stays SYNCED and wrong for half a second

**Found by** the tester of [the fix for converting handles](converter-keeps-wrong-stamps-of-a-lost-page.md), from the limit that its author had noted.

**Promise.** While the daemon runs, readings are wrong for at most 130 ms after a jump with no marker. A stamp from a stretch that has been found wrong converts as unbounded.

**How it shows.** The agent was killed, the counter jumped by 1 ms with no marker, and a stamp was taken. A file was lost, and the next agent started at once. Each row is two runs, timed from the kill.

| lost | `found_wrong` is logged at | open handles read 1 ms off, SYNCED, until | the stamp converts as SYNCED until |
|---|---|---|---|
| nothing | 25 and 36 ms | 20 and 32 ms | 20 and 32 ms |
| the page, deleted | 77 and 87 ms | 478 and 491 ms | 478 and 491 ms |
| the page, renamed | 76 ms | 468 and 475 ms | 468 and 475 ms |
| the page and `PATH.last` | [never](lost-page-hides-a-wrong-stretch.md) | 468 and 490 ms | 468 and 490 ms |

**Cause.** The next agent cannot flag a page that it cannot find. It can only change the region's claim, and a read looks at that only after a marker, or once its page has been silent for half a second.
Until then the handle is as wrong as if no agent had come. A marked jump is not affected.

**Left open at first.** These were weighed against the code.

| option | why not |
|---|---|
| Compare the claim in every read or conversion | A running agent changes it before its new page has a name, so right readings and stamps would lose their bound in each handover. A handle would have to follow first, which a SYNCED read does not try |
| Have the next agent raise a marker once its clock is set | That would reach every handle, 0.4.0's too, and looks like the way to a fix. But it also disrupts the new page, and ends the question by which the stretch is found wrong. There was no time to test the order of readings through that |

**Narrowed by the [ceiling](../ceiling.md).** The next agent ends the old ceiling, which every read looks at. So it then took the loss of both files.

**Fix.** The second option, but sooner: the agent claims the region and changes the marker before it makes its first entry. That entry accounts for the marker, so the new page is not disrupted and its question stays open.
The [bequest](../bequest.md) is what allows that. Without it the new page would have no time until an exchange, and handles would stand at the marker for as long as the daemon was away.
If the region is lost too, [nothing can reach the handle](synced-on-lost-files.md).

**Test.** `Damage.AHandleTakesNoBoundFromLostFilesOnceTheNextAgentHasStarted`, in tests/clock/publish.
