# Two steps of the system clock that nobody saw hide a second pass

**Found by** the drawn test of all-clears, once it set the clock ahead too. **Open.**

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

**Test.** tests/events/test_unseen_steps.py is expected to fail.
