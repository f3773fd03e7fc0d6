# On an overloaded host, TAI lapsed beside a standby

**Found by** [the simulator's live test on two cores](../standby-simulated.md#on-two-cores), which was then given fewer guests. The tester of the standby read one of the causes.

**How it showed.** Up to 6.5% of stamps had no SYNCED TAI while one of the two processes was away.

**Causes.** A translation lasts 20 ms, so all of a process's responders may be only 12 ms late. They took a priority only once a guest had gone unserved, and an idle standby never did. Behind busy normal tasks they waited for longer than that. On two cores, both of the standby's polls in a tick also had the same core.

**Fix.** On a host with a steering limit, a responder that another task has kept waiting for half a tick says so in the notes. For the next 5 s the responders of both processes keep the least real-time priority, an idle standby's too. The two polls of a tick now have different cores.

These are runs of scenarios/standby/on-tai.toml, with 24 guests on two cores and six busy loops beside them. The first two rows were run alternately. No guest dropped out.

| | stamps of the worst guest that lapsed, in each run |
|---|---|
| before | 4.9, 5.2 and 5.4% |
| each process goes by its own waits | 0, 0.4 and 1.0% |
| **they share what they have seen** | 0 in six runs |

The sharing matters since a process that has just started has seen nothing. With no loops and a quiet machine, the old programs lost none either. We first took that for the fix's doing.
We took no trace of the scheduler, so the cause is shown only by its cure.

**What is left.** The first long wait after a quiet spell comes at normal priority. Hosts of 240 and 512 guests were not run again. At the advised 10 ppm, 24 guests on two cores still drop out, as with 0.8.0, so the scenario keeps its 0.1 ppm.

**Cost.** Such a host has real-time turns whenever its cores are crowded, even if no guest suffers. They interrupt no controller.

**Tests.** `test_an_idle_standby_that_is_kept_waiting_takes_a_priority_if_tai_is_at_stake` in tests/daemon/test_turns.py. tests/sim/live/test_standby.py has its 24 guests on any machine again.
