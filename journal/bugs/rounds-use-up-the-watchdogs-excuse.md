# The agent's own rounds use up its watchdog's excuse

**Found by** the benchmark and the tester of crowds, in boots of 4,096 guests, of which one lost 54 agents. **Open.**

**How it shows.** The watchdog kills an agent whose main thread only waits for a lock of the kernel's. The agent is started again, and no reading is wrong.

**Cause.** [Such a wait is excused](watchdog-kills-an-agent-that-is-kept-waiting.md) until the process has used 0.1 s of CPU time, since an agent that spins looks the same. The timing thread's rounds count towards that. The test shows this way to a kill. That it is the one in those boots is inferred, and was not traced.

**What is left to try.** Leave the time of a thread that keeps its pulse out of that count. Nothing was built.

**Test.** `Watchdog.SparesOneThatTheKernelKeepsWaitingWhileItsRoundsGoOn` in tests/agent/watchdog_test.cpp is expected to fail. It is the mechanism alone, with a thread that stands for the rounds.
