# In a boot of 128 guests to a core, one that is early can drop out

**Found by** the benchmark of the goals. **Open.**

**How it shows.** 1,024 guests boot at once. With shared oscillators on 4 cores, four dropped out in one run of three, and the worst was out for 1.14 s. In that run the VM lost much time to its own host. With own oscillators on 8 cores, one did in one run of three, for 0.68 s.
No reading was wrong, and no guest dropped out once the boot was over.

**Cause.** [A trace on 8 cores](../lingering.md#dropouts-in-a-boot-of-768) showed agents that waited up to 770 ms for a core just after entering SYNCED. These two runs were not traced, and we take them to be the same.

**Fixed in part.** A new agent in a dense crowd waits for a margin of up to 1 s, but only in its first 400 ms. With shared oscillators on 8 cores, eight boots have since had no dropout.
On 4 cores the waits can be longer than that margin. An own oscillator, or a slow path, may not reach it in time.

**What is left to try.** A longer wait to enter would push such a boot still further past 3 s. A cheaper start of the agent would shorten both.

**Test.** `AgentMachine.SoDoesOneWhoseMarginGrowsSlowly`, in tests/rounds/agent_machine_test.cpp, is expected to fail. It holds the margin against the traced wait, since a live boot shows the bug only by chance.
