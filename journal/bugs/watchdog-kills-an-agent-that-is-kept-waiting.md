# The watchdog killed an agent that was only kept waiting

**How it showed.** In three runs of `round/4096-shared/lane` at c2c95529, 3,869 programs, none and one ended by themselves. The logs were lost.

**Cause.** The watchdog counted a second, and then judged by one look of 20 ms. It spared the agent only if some thread was ready to run throughout that look.
So it killed an agent whose main thread waited for a lock of the kernel's, or had begun a sleep late because it had been kept waiting before. A sleeping watchdog starts its count up to a second sooner than 0.7.0's did, which left less room for both.

Two tests show those kills. **That they were the deaths among 4,096 is not proved.** With the old rule, and a line of log for each kill, no agent died in one boot each of 512 on one core, 512 on two, and 4,096 on 32. None of those boots was followed by a completed recovery from a pause.

**Fix.** The watchdog looks ten times in its second, and counts only the tenths in which the agent is not kept waiting. It is kept waiting if the overdue thread is in an uninterruptible wait, or if a thread that could hold its lock is ready to run.
Those tenths pass in one sleep each, so a crowd's watchdogs wake a tenth as often. The excuse still ends once the agent has used 0.1 s of CPU time. A kill comes 0.1 s later than it did.

**What it costs.** A thread that the kernel never releases looks the same. Its agent is killed only when the other threads have used that 0.1 s, and a successor would probably wait in the same place.

**Seen again.** With this fix, and with 0.7.0 too, watchdogs killed agents in [one run each of 4,096](../reviews/cheap-round-figures.md#4096-guests), on a VM that lost minutes of CPU time to its host. That is not traced, and [stays open](rounds-use-up-the-watchdogs-excuse.md).
A later boot and pause of 4,096, with a line of log for each kill, had none on a quiet machine. Our guess is that the timing thread's rounds use up the 0.1 s while the main thread waits: in those runs an agent used 125 ms in 20 s.

**Tests.** `Watchdog.SparesOneThatTheKernelKeepsWaiting` and `Watchdog.SparesOneThatBeginsItsSleepLateBecauseItWasKeptWaiting` failed before the fix. Two more show that an agent which hangs afterwards, or keeps waking in vain, is still killed.
