# Two steps of the system clock that nobody saw hide a second pass

**Found by** the drawn test of all-clears, once it set the clock ahead too. **A limit.**

**How it shows.** While no agent runs, the guest's clock is set back, an application reads HOLDOVER, and the clock is set ahead again. The guest's `audit` calls that reading's date good, by the first pass. A host with no daemon is alike.

**What was done.** A writer that sees a step now records it at once, where it could have waited 5 s and died.

**Tried.** The kernel's clocks show only the sum of their steps. But a timerfd with `TFD_TIMER_CANCEL_ON_SET` remembers that the clock was set, for as long as anybody holds it.
With [a patch](../../experiments/unseen_steps/timer.patch), an agent that inherits a cancelled timer doubts its whole record, since the clock may have shown any date. A small program held the timer in systemd's place. Each case was run once, in an emulated VM, and asked about a good moment before the agent's stop.

| steps while no agent ran | with no agent | under the next |
|---|---|---|
| none | good | good |
| 6 s back, and 6 s ahead | good | unknown, which is right |
| one, of 1 ms | good | unknown |

**Why it stays.** The timer says neither how often nor how far the clock was set. So one harmless step during a restart takes away all of the guest's good history, for ever. And the answer is still wrong until the next agent starts, since the command cannot reach the timer.

**Why no order of the record helps.** A sequence number, or the uptime, [cured the roll](second-pass-fills-a-gap-in-the-roll.md), since there the sum of the steps shows. The guest's record has that order already: it is appended to, and its last look holds the boot's id and date.
Here the steps cancel, and the question is a date. Take two histories in which the agent stops at the same moment, and the guest is marked at the same uptime. In one, the clock is set back before the mark and ahead after it. In the other it is never set.
Nobody writes the record meanwhile, and afterwards every kernel clock reads the same in both. So the record is the same, whatever it stores, and a date from before the stop gets the same verdict. In the second history that date is truly good.
Since the steps may be of any size, to say unknown in the first is to take away all good history at every stop of an agent. The one other witness is the timer, which was tried. Nothing is left to try.

**Test.** tests/storage/events/test_unseen_steps.py is expected to fail. It also asserts the limit: no time since the stop is good, and a daemon that ran meanwhile clears neither pass.
