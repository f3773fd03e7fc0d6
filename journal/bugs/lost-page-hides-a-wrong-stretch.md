# A page that is lost with no agent hides a wrong stretch

**Found by** the fixer of [withdrawn bounds](withdrawn-bound-is-never-checked.md), from the code. The tester of that fix showed it on the programs, and without the withdrawal too. Release 0.4.0 has it.

**Promise.** When an assumption fails, the guest reports it, and the stretch goes into the event log.

**How it shows.** Daemon and agent were killed, and the counter jumped by 1 ms with no marker. An application read SYNCED, 1 ms off. The page was deleted, and both programs returned. No `found_wrong` was logged.
That was so too if an agent with other settings had run before the loss, and left the bound in question. With the page left alone, both were logged.

Stamps of that stretch convert as unbounded, as [all do after such a loss](stamps-lose-their-bound-before-a-handover.md). So only the report is missing.

**Cause.** The new page starts with no evidence and no bound, so no exchange was compared with the lost one's. A question in `PATH.last` was given up, and was reported if its stamps had been taken back, right or wrong.

**Fix.** The new page inherits the question in `PATH.last`, or else opens one on the last bound there. It does so only if the region still has that page's claim. A draft has its own `PATH.last`, so the question outlasts further restarts.
Each page measures the counter's scale afresh, so the question keeps both scales and converts the counter's value. A difference of 1 kHz would otherwise pass for an error of 10 s after a year.
Only a bound that excludes an inherited one convicts it. Any marker, alarm or other disruption ends it in silence, as does a question about the new page's own bounds.

| option that lost | why |
|---|---|
| Report the last stretch at every such loss | It would page the operator for right readings, as [a lost region did](lost-region-calls-right-readings-wrong.md) |
| Move the old model to the new scale | Its rate would be rounded, and that error grows with the outage |
| Read the question from `PATH.lost` | That file can outlive its page by months, if 0.4.0's agent takes over from a draft |

**Cost.** As with any bound in question, a jump that came only after the last bounded reading cannot be told from one before it, and is reported too.
The page's history is gone, so the stretch begins at the last exchange, even if that was too slow to confirm anything.
A wrong stretch whose region was lost used to be reported if its question had to be given up. It no longer is, since [right ones were too](way-back-calls-right-readings-wrong.md).

**Still open.** Nothing is logged in these cases.

| case | why |
|---|---|
| `PATH.last` is lost with the page | No bound is left to compare |
| The region is lost while no agent runs, or a marker or alarm has come | The counter may have jumped under a marker, and every reading been right. Nothing that is left tells the two apart |
| A marker comes while a bound is in question | The same, [even if a lost region raised the question](marker-after-a-lost-region-calls-right-readings-wrong.md) |
| 0.4.0's agent takes over a bound that is in question | It keeps no question, and may confirm the bound or meet a marker without leaving a trace |
| An agent dies between removing the old `PATH.last` and filling the new one | That takes milliseconds, and was not closed |

**Tests.** `test_a_jump_is_found_wrong_though_the_page_is_lost_with_no_agent` and the two after it, in tests/clock/page/test_questioned_bounds.py, and `Questions.*` in tests/clock/page/stamp_test.cpp.

**Changed by the [ceiling](../ceiling.md).** The question now lives in the page's entry. It outlasts a lost region or ceiling with no agent, which it did not before. But `PATH.last` is gone, so the loss of the page alone now hides the stretch.
A copy beside the ceiling was turned down: members can write that file, and must have no say in a bound. The stamps still lose their bound.

**Won back.** That reason was wrong. An inherited question gives no bound and takes back no stamp, so a member that forges one gains only a line in the log. The agent now writes the question beside the ceiling after each publication,
with the page's claim, its markers and its scale. The rules are those of the fix above. 
**Closed.** The question now lies [in the region](../bequest.md). It had only ever counted if the region was kept, so no other file is needed.
The second and third rows of the table stay, and no design could close them. Take two histories with the same jump: in one it is marked, and every reading is right, and in the other it is not.
Once the region is gone, or a later marker has come, all that is left is the same in both. A log that blames no right reading must be silent in both.
`test_a_jump_is_found_wrong_though_a_file_is_lost_with_no_agent` now loses both files too.

**The audit in those cases.** A review listed them as a false all-clear, so we played both: a marker that follows the jump, and the loss of page and region together. Neither the host's audit nor the guest's calls the wrong reading good. What is missing is the line `found_wrong`, and so its alert.
`test_a_jump_that_may_have_been_marked_is_found_wrong` asserts the verdicts, and is expected to fail on the line.
