# On a steered reference, a crowd does not slow its rounds, and drops out

**Found by** the tester of the core. **Fixed.**

**Promise.** No guest leaves SYNCED without a fault, and an overloaded host gets fewer rounds, not more.

**How it shows.** Idle guests with own oscillators shared four cores of a busy VM with a daemon and its standby, which had nearly their packaged weight. Dropouts were counted for 8 s, from 8 s after the last guest's start. Nothing was made to fail.

| guests | the reference | rounds a second | dropouts in each run |
|---|---|---|---|
| 240, 400, 480 and 500 | `raw` | 32 or 64 | none, in six runs |
| 400 | `monotonic`, with a limit of 1 ppm | 128 | 0 |
| 480 | the same | 128 | 3, 38 and 1,890 |
| 500 | the same | 64 | 0 |
| 240 | `monotonic`, with a limit of 3 ppm | mostly 256 | 3 |

With 480 guests on `tai`, twelve of which ran applications, there were 1,474 dropouts in about 6 s. After the daemon had been killed beside its standby and started again, only 25 guests were SYNCED.
Compilers ran on the same cores at idle priority throughout, so the number at which this begins may be higher on a quiet machine.

**Cause.** `Booker::choose_period` makes room for a crowd only out of the margin that a guest has beyond 400 ms. A limit of 1 ppm keeps the margin at about 350 ms, so there is never any.
The guests therefore keep their rate until `least_period` halves it, beyond 488 of them. That is why 500 do better than 480.
By reading, the overload then feeds itself: `Policy::next_period` asks for four times the rate once a guest's margin is under 200 ms.

**Fix.** Under an envelope that is wider than the default, as a steered reference makes it, the crowd's period takes its share of the whole margin. That gives 64 rounds a second at 350 ms. It also holds back the quicker rate of a guest whose margin is falling.

**Cost.** In such a crowd a guest rides out an outage that is 16 ms shorter, and sees a jump after 16 ms, as other crowds of own oscillators do.

**Test.** `AgentMachine.ACrowdMakesFewerRoundsOnASteeredReferenceToo`, in tests/servo/rounds/agent_machine_test.cpp. It counts one guest's rounds in virtual time, since the dropouts themselves need a machine that is slow enough.
