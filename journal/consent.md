# Only consent lowers a mark

**Superseded in part** by its own last sections, from [On the ceiling](#on-the-ceiling). The ids and copies of the earlier ones are gone.

A handle's mark first held an epoch, and the handle guessed from ids whether the clock had been set: any new epoch within a page, and across pages a change of timescale, a change of offset, or the page's `last_setting`.
Each guess was wrong somewhere. A [slew](bugs/slew-to-a-timescale-steps-back.md) and a [lost page](bugs/lost-page-needs-no-consent.md) passed for consent, and [one consent](bugs/consent-leaves-a-handle-standing.md) did not.

Consent is now stated. The synchronizer flags the one model that may go back. The writer gives it an id, and the mark holds the last id that its handle has met. Epochs play no part.

| where the id could go | outcome |
|---|---|
| A word of the page | It cannot change together with the entry. A handle would spend it too early, or a death between the two would lose it |
| The entry | It is full. Release 0.3.0 reads `reserved`, and earlier agents leave rubbish in the padding |
| The summary's spare word | Taken. It changes with the head, the quick read has that line anyway, and earlier agents write 0 there |

Random ids would let an old copy of the page pass for a new consent, so they count up from a random start. A page that is begun after a loss with no agent does not inherit the id.
A handle that slept through a handover, a consent and then such a loss therefore stands until a second consent. That errs on the side of order.

Every consent [begins an epoch](bugs/release-steps-back-within-an-epoch.md), since that is how applications learn of a step. The page also notes the id beside its epoch, [for a return to 0.4.0's agent](bugs/downgrade-passes-for-consent.md).

## How long a consent stands

A consent was held in four places, each with its own idea of when it was spent: the word in the region, a flag for the timing thread, the synchronizer's memory, and the writer's request to release handles. Bugs kept turning up between them.
Now `ConsentKeeper` holds it, wherever it was given, and it ends in only two ways: the page names a new consent, or an exchange shows that it is needless.

| how to know that it is spent | outcome |
|---|---|
| The epoch in which it was given has ended | A handover or a lost page ends an epoch too, and would drop a consent that was said to stand |
| The page has the epoch that was offered for it | A handover between two rounds hides that epoch, or takes the same id |
| Clear the host's word just before the publication | The command, also 0.4.0's, takes a cleared word with the old epoch for "nothing was done" |
| The page names a later consent than when it was given | Taken. That id changes in the same store as the clock, and outlasts a handover |

The record is on the page, in the region and [in `PATH.last`](bugs/two-lost-files-lose-a-consent.md), and the newest copy counts. It costs each round one more load from the region.
The host's word is one flag, so [its seal](bugs/second-consent-ends-with-the-first.md) tells a second command from the first. Consents that stand together are used together.

## Drawn histories

`Histories.*` now also draw a timescale that is ahead, just behind or far behind, consent, and a page lost between two agents. Rounds choose their epoch by the synchronizer's own rule, and a handle reads during each publication.
Both kinds fail without the fix, within their first second. Over 20,000 fresh histories, no handle read below itself without consent, and no two were out of order in one epoch where every jump had a usable date.
They found [one more bug](bugs/handle-stays-in-an-epoch-whose-dates-are-gone.md). Two other failures were the rig's: it did not write the followed timescale, as the agent does.

## On the ceiling

Most of the above went with the old page. It took 160 lines of keeper, three copies with serial numbers, a stake before each use, and an id on the page, all to answer one question: has this consent been used?

The table above turned down the plain answer, that its epoch has ended, because a lost file ends an epoch too. But the agent is what replaces lost files, so it can carry the consent over in the same step.
A consent is now a flag in a note that names the epoch in force. Using it begins another epoch, by the same swap that sets the clock. A note that names another epoch than the page's is void, so no death can come between the two.

| choice | why |
|---|---|
| The note is in the page and in the ceiling's file, and not in the region | A consent matters only while the clock is held up, and just those two can hold the next clock up. Members could forge one, but they could already write the ceiling |
| The host's command names the epoch of the guest's last report | An old copy of the region then names an epoch that has ended. The report used to give the epoch of the model that was offered, even if that was dropped, and now gives the page's |
| The note also has the epoch before the last loss | The host may have named that one, with no agent there to read it |
| The host's word and seal stay | Earlier agents and commands use them. A command that names no epoch is taken to mean the present one |
| The state folder's list stays | We hoped to drop it. But an old copy of one file, with the other lost, cannot be told from the truth. The choice was between the list, and losing every consent at a loss with no agent |

We missed one case until a test showed it. With both files lost, the new ones have no name until the first exchange. A consent that was given meanwhile died with that agent, so the next one now reads the draft's note.

Ids of epochs used to count up, which a snapshot's revert undoes. A drawn step of up to 256 would repeat once in 256 reverts. Drawing the top 16 bits would repeat within one boot, with a chance of 7% in 100 settings.
No program on the host takes an id apart, so the top 32 bits are drawn, from the host's time. The synchronizer has no other source of chance, and that one never repeats.

## A file of its own

Three known issues were left. [An old file brought a used consent back](bugs/file-put-back-brings-a-spent-consent.md), [lost files took one along](bugs/two-lost-files-lose-a-consent.md), and [so did an upgrade](bugs/change-of-release-loses-a-consent.md).
The first two have one cause. A consent was part of the content of files that are there for something else, so it was lost and restored with them. Each further copy narrowed one issue and widened the other.

**Now a consent stands only while a file of its own does.** In the guest that file is empty, and the note names it by its inode and its time of change, which no copy or move keeps. The list of used consents has gone from the state folder,
with the second that a hung disk cost an agent's start, and so has the reading of a draft's note. On the host the file holds the message for the region, and whoever makes the next region delivers it. The message has an id and names the boot, so a second delivery does nothing.

| option that lost, on paper | why |
|---|---|
| Store no consent: the command waits, and takes it back when it gives up | It needs the least code, and nothing could be lost or used twice. But the manual says that a consent stands after exit code 3 |
| Let a consent stand only once the agent has it | That takes away consent for a guest that is paused |
| The command leaves a process behind, which asks until it is answered | The end of a login kills it, and it cannot tell whether an agent used the consent before it died |
| List the standing consent in the state folder, in place of the used ones | A disk that hangs or is full then loses it |
| A hard link to the region, as the host's copy | A cut takes both, and readers tell a deleted region by its count of links |

The upgrade needed no rule, only a look at the flag on 0.5.0's page. Our first version trusted that flag, and a test showed a second step back: that agent clears it a round after the use.
So it counts only if the agent's last report still waits for consent in the page's epoch, as the host's word already did. A test also showed that a file from an earlier boot passed for a consent, where the folder outlasts a boot.

What no rule can give: whoever deletes a consent's own file, or its whole folder, while no agent runs has taken the consent back. And a snapshot of a whole VM holds the consent that stood in it.
A region that is copied before the agent has read a consent, and is put back with a ceiling of that time, is just what a second command writes.
We looked again for one rule against all three. Each is the loss or the return of the very thing that stores a consent, so only storing none would do, which lost above.
