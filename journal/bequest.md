# The agent leaves its last model in the region

## The problem

Three known issues began alike: the page and the ceiling are lost while no agent runs. That is no coincidence, since they share a folder, and one `rm -r` takes both.
The clock [was then set back with no consent](bugs/handles-disagree-after-a-loss.md), [a wrong stretch went unlogged](bugs/lost-page-hides-a-wrong-stretch.md), and [open handles stayed wrong for half a second](bugs/lost-page-stays-wrong-for-half-a-second.md).

## The rule

The agent already wrote its last bound beside the ceiling. The next agent used that only if the region was kept, since only the region shows whether a marker has come.
**So that note, the bequest, now lies in the region, with the model's two lines.** The next agent judges it by the readers' own rule, and starts where they are.
It then has a page at once, so it can afford to change the marker, which sends every old handle to that page.

It also raises the start after a lost page alone from the ceiling to the present, so observers keep their order there.

| option that lost, on paper | why |
|---|---|
| The whole entry in the region, so that a lost page is an ordinary handover | It would delete the inherited question and keep stamps' bounds. But an old copy of the region, written back, has the old markers too, and its bound would pass for true. It also takes 56 stores a round |
| The guest's report as the floor | It has a time, but neither the counter's scale nor the markers, so it cannot be run on |
| An alarm in place of the marker | A handle that cannot follow stops climbing the stairs after an alarm |
| A spare bit of the signal | It shares a byte with the host's flags, so a plain store could undo a held alarm |

## What it costs

Each publication makes 21 more stores of 16 bytes to the region, where a round [made 246 accesses](device-accesses.md). The ceiling's file gets 15 fewer. We have no machine with an uncached region on which to time that.

An old copy of the region is told from the true one only by the ceiling's generation. With the ceiling lost too, it may put the clock ahead, never with a bound, and the guest then waits for consent.

A consent from the host names an epoch, which is lost with both files. If one stands, the bequest is passed over and the clock starts afresh. That is the one step back that it allowed.

A container that is made anew has the kernel's old boot id, so its agent cannot tell that from a lost folder. The tester of the core changed the host's reference from `tai` to `raw` between two containers.
With 0.5.0 the second was SYNCED in 0.2 s. The bequest made it wait for consent. It now [does so only if a handle of the old clock may be left](bugs/new-container-waits-for-consent.md).

## What a marker adds

The manual said 67 µs, the judge allowed 67.5, and the drawn histories a millisecond in all. The figure is a quantum of 65,536 ns plus the 1 µs above a date. The README's 66 µs is another one: the quantum alone, after a jump back with no marker.
The judge and the histories now allow 67 µs for each marker. The histories at once found 107 µs after a single one.
It was an observer in its private epoch that had missed two generations within one quantum, and so stood at the top of its own. That does not add up or reach any other handle, and the manual now says so.

## A bound in question

When an exchange contradicts the evidence, or a disruption comes without a marker, the bounds since the last exchange that confirmed them may
have been false. An exchange confirms nothing if its round trip is over 1 µs longer than the bound is wide, since it would fit an error of that size too.

The agent may also drop its evidence with nothing found: under other settings, or when its region is lost. The last bound then stays *in question*, through any outage or restart.
A later bound that excludes it shows the stretch to be wrong, and so does another timescale. An exchange that is quick enough to confirm it closes the question.

| While a bound is in question | What follows |
|---|---|
| The region has been lost, or an alarm comes | Its stamps lose their bound at once, since a marker may have been lost too. The stretch is logged only if it is not confirmed |
| A marker comes | The question is dropped, and nothing is logged, since the counter may rightly have jumped |
| The page is lost while no agent runs | All its stamps lose their bound. The next page takes the question from the bequest, and drops it at any disruption. If the region is lost too, [nothing can show](bugs/lost-page-hides-a-wrong-stretch.md) whether a jump was marked, so nothing is logged |
