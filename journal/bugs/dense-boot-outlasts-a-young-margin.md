# In a boot of 128 guests to a core, one that was early could drop out

**Found by** the benchmark of the goals.

**How it showed.** 1,024 guests booted at once. With shared oscillators on 4 cores, four dropped out in one run of three, and the worst was out for 1.14 s. With own oscillators on 8 cores, one did in one run of three, for 0.68 s.
No reading was wrong, and no guest dropped out once the boot was over.

**Cause.** An agent made its event log and saved its calibration just as it entered SYNCED. The scheduler charged its rounds for that work, and kept them from a core for up to 1.7 s.
And the longer margin that a new agent in a dense crowd waited for was asked only in its first 400 ms.

**Fixed in part.** That disk work now waits until the crowd has had the time to boot, and the longer margin is asked for as long, up to 2 s. [The trace and the trials](../dense-boot.md) also say what is left: a host that is slow enough can outlast any margin.

**Still open** for 1,024 own oscillators on 4 cores. The release's benchmark had a dropout there in three runs of three, of 0.39 to 1.56 s. We did not trace them, or see when they came.
The known issues list that with [the other hosts that have too little CPU](busy-guests-beside-heavy-real-time-loops.md). It has no test of its own.

**Tests.** `LogInACrowd.*`, in tests/agent/event_log_test.cpp; `ItDoesNotSaveByItselfWhileACrowdMayBeBooting`, in tests/storage/store/services_test.cpp; and `AgentMachine.SoDoesOneWhoseMarginGrowsSlowly`, in tests/servo/rounds/agent_machine_test.cpp.
A live boot shows the bug only by chance.
