# Young stamps lose their bound between a cut of the page and the handover

**Found by** the second tester of the core, in a soak of the real programs.

**Promise.** A stamp from before a disruption keeps its bound, if it is converted within 2 s (docs/reference/library.md).

**How it showed.** A stamp was taken while SYNCED. After 0.3 s the page was cut short, with the agent running. Converted at once, the stamp was unbounded, in 2 of 2 runs. A second later it had a bound of about 80 ns again.
With the page deleted instead, it had its bound both times. In the soak, one batch lost 181 bounds this way. Batches also lost them after a page was lost while no agent ran.

**Cause.** After a cut, the history is only in the agent's memory until it has made the next page. With no agent, nobody carries it over. This is what is left of [calls-stay-on-a-lost-page.md](calls-stay-on-a-lost-page.md).

**No fix can be whole.** Any handle may convert a stamp, even one that is opened later. So the entry must be in a file, and every file that has a name can be cut or deleted with the page.
A stamp cannot carry its own bound: its four words are taken, in a layout that 0.4.0 reads, and it could not then learn that its stretch was found wrong.

**Open.** These would narrow it. They were weighed against the code, and none was built. The answer that they would replace is a true one.

| option | why not |
|---|---|
| Map a second history, in `PATH.last` | A handle would need 1,072 KiB of locked memory where the manual says 560, so programs that set their limit by it would fail to open the clock. An agent of 0.4.0 would not flag wrong entries there |
| Read that history by its path, only after a cut | A handover deletes `PATH.last` before it fills the next, so the gap would only be shorter |
| Use the rest of that file's one page of memory | It has room for 11 entries: 86 ms at the default rate of an own oscillator |
| Carry the history over a loss with no agent | The young stamps are then all of a stretch that no exchange has confirmed, and a marker may have been lost. The new page may scale the counter differently, so its exchanges could not [check that bound](withdrawn-bound-is-never-checked.md). Stamps that are now unbounded could become SYNCED and wrong |

**Test.** `Order.AStampKeepsItsBoundBetweenACutAndTheHandover`, which is expected to fail.

**A lost region** takes the bound from young stamps for good, since a marker may have gone with it. We thought of giving it back when an exchange confirms the stretch.
But after a long outage that exchange only shows the clock to be within a bound that has grown wide, and a short pause would fit into that.

**A ceiling that is cut short** did the same, as a [soak of the ceiling](../reviews/ceiling-second-look.md) found: one batch lost 160 bounds under a running agent. A handle took no bound from files that were lost, since an agent might have taken it back elsewhere.
But an agent that goes on first ends the page, or claims the region if it cannot reach the page. Until then a whole page knows of every stretch that was found wrong, so stamps now convert by it. `Order.SoDoesOneWhoseCeilingIsCut` and the test after it check that.
What is left is the moment in any handover between the end of the old page and the naming of the new one.

**Narrowed to the young stamps.** No agent ever takes back a generation that an exchange has confirmed. So a handle vouches for those by its old page, even when that is lost, and keeps that record as it follows. Before, a page that was lost with no agent took the bound from stamps of any age.
`Stamps.ThatAnExchangeHasConfirmedOutlastPagesThatAreLostWithNoAgent` checks it.
A copy in the ceiling's file was turned down, since members could then make a bound false.

**The same after a cut, and on later handles.** The agent now also writes the confirmed generations into the region, which no member can write. Generations are random, so an old or foreign copy can name no stamp that was not confirmed.
`Stamps.SoTheyDoACutAndOnHandlesThatAreOpenedLater` checks it. The second reader had two other ways. Waiting for the handover would stop a sampler for a round, and for longer with no agent. A loan needs a socket, which a filter may forbid.

What is left is the stamps that no exchange had confirmed, which with no agent is all since its end. Three soaks with lost files lost 3,404 bounds of 185,000, each beside a lost file.

**That rest cannot keep its bound.** With the page cut, a handle has the same files whether the agent has just found that stretch wrong, or has found nothing. A second list of wrong stretches in the region would tell them apart under a running agent, until the handover within a second.
That is a new mechanism for lost files, and would replace a true answer for that second alone. The test asserts that the handover gives the bound back.
