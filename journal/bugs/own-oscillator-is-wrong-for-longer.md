# On a busy host, an own oscillator was wrong for longer than is promised

**Found by** the tester of the exchange. **Fixed** where the host has the cores, and **open** beyond that.

**How it showed.** After an unannounced jump of 1 ms, a guest with `oscillator = "own"` read SYNCED and wrong for up to 84 ms beside 350 others. The manual promises 9 ms. The regions of 400 guests that had left gave 66 ms on an idle host.

**Cause.** Only an exchange shows such a jump, and two rules saved exchanges. An own oscillator slowed to 32 rounds a second on a busy host. In a crowd it slowed and rested as if every region were a guest that asks as often as it does.
But a settled guest on a shared oscillator asks a sixteenth as often, and one that has left never does.

**Fix.** The first rule is gone. For the second, the daemon reads the guests' reports and announces their *demand*. A SYNCED guest on an own oscillator goes by that, and slows only if such rounds would take over half of the daemon's cores.
A daemon of 0.6.0 announces none, which counts as the whole crowd.

Each row has 80 jumps, on four cores of a busy VM.

| | beside 350 idle guests: over 9 ms; the longest | 24 own oscillators and 24 endless loops | the daemon's CPU there |
|---|---|---|---|
| before | 67; 63.5 ms | 61; 30.6 ms | 12% |
| **the fix** | **0; 9.0 ms** | **2; 12.0 ms** | 29% |
| and 256 rounds a second | 0; 3.3 ms | 1; 10.1 ms | 54% |

The first attempt took out both slowdowns and left the rests, which still counted all 350 neighbours. Half of its jumps outlasted 9 ms, and we wrongly blamed the scheduler.
Twice the rate lost because the longest times on a full host are the scheduler's, whatever was booked.

**The same mistake elsewhere.** The [rescuer](rescuer-is-too-slow-for-a-short-margin.md) let a starved guest go unchecked for an eighth of its margin, again and again. A rate that the operator sets is left alone.

**Cost.** On a busy host such a guest makes four times the rounds. Its agent took 1.3% of a core, where it had taken 0.8%.

**Open.** An agent that is not run cannot look, so a round that the host holds up adds its delay. And own oscillators still slow down when there are over 39 for each of the daemon's cores, or 19 if it may take no priority, or 488 in all.
At 128 rounds a second, 256 of them would need three cores for their rounds alone, and 488 fill the one responder that listens at a time. A model that expired 9 ms after its exchange would keep the figure, and end holdover.

**Tried: never slowing down.** The limit of 39 to a core was a choice, so [a patch](../../experiments/own_rate/never-slow.patch) took out that slowdown and the rests. 256 own oscillators ran on four cores of a busy VM, and 16 of them jumped in each run. The runs took turns.

| | jumps that were wrong for over 9 ms, of 16 | the longest, ms | the daemon's and the agents' CPU, % of a core |
|---|---|---|---|
| as shipped | 5, 1, 4 | 33, 20, 46 | 351, 348, 350 |
| never slowing down | 4, 3, 4 | 127, 21, 24 | 428, 427, 431 |

It filled the cores, and ended no jump sooner. Rounds that the host has no time for are late whatever was booked.

**Tried: counting the agents' cores.** [A second reader](../reviews/proofs-second-reading.md) found a daemon's own core far from full as its guests slowed down. So we ran the same scenario with 56 guests on four cores, and tied the daemon to one of them. In every other run it announced all four. The runs took turns, while the VM's other load fell.

| | rounds a second, of the median guest | jumps that were wrong for over 9 ms, of 16 | the longest, ms | dropouts | the daemon's CPU, % of a core |
|---|---|---|---|---|---|
| as shipped | 101, 101, 119, 124 | 1, 0, 1, 0 | 18, 4, 17, 2 | 3, 3, 0, 1 | 32, 32, 32, 29 |
| counting four cores | 106, 121, 124, 125 | 5, 2, 0, 1 | 54, 14, 3, 10 | 3, 1, 0, 0 | 33, 35, 31, 28 |

The other load moved these figures more than the change did, so they decide nothing. In the last and quietest pair, both kept nearly the full rate.

We ran it again with 120 own oscillators, and the daemon tied to one core. It announced that core, or eight. Each run has 20 jumps, and the runs took turns on cores that nothing else used.

| the guests have | announced | ms between rounds | jumps that were wrong for over 9 ms | the longest, ms | the agents' CPU, % of a core |
|---|---|---|---|---|---|
| six other cores | one | 15.6 | 13, 15, 14 | 266, 211, 160 | 166, 105, 105 |
| | eight | 7.8 | 5, 5, 2 | 19, 21, 28 | 320, 294, 254 |
| the same, with an endless loop on each | one | 15.6 | 16, 9 | 191, 52 | 104, 95 |
| | eight | 7.8 | 2, 3 | 30, 49 | 254, 248 |
| only the daemon's core and one more, with loops | one | 15.6 | 4, 4 | 63, 22 | 87, 79 |
| | eight | 7.8 | 3, 3 | 38, 40 | 159, 162 |

**So a true count helps, and it was still not kept.** The daemon has no way to learn it, and a false one is costly. In the last two rows the agents took four fifths of both cores. The traced guests there were also slow to be SYNCED, for 20 s or more in both runs with eight and in one with one, so few of their jumps count.

| where the count could come from | why not |
|---|---|
| the machine's online cores, or init's | Guests are often confined to a few of them, and the rests that keep a crowd from collapsing go by this count |
| the guests' threads | The daemon's unit hides other processes from it |
| each agent's own cores | A VM sees its vCPUs, and not the host's cores that they may use. Only processes would gain |

An operator can give the daemon every core that has no controller, which is its default. It then counts them all.

**The rest is a limit.** Take a guest whose round is over 9 ms late. In one history its counter has jumped, and in the other the daemon has just died. A reader sees the same in both, and the second must stay SYNCED for 400 ms.
So the 9 ms can hold only where a round is served every 9 ms. That is so for at most 488 guests, whose places fill a period, and for fewer where the cores run out first.

**A second reader** [found one thing left to try](../reviews/proofs-second-reading.md#the-rows-that-had-no-verdict-as-of-aa4235be): a setting for the count of cores.
We did not build it. The default would stay as wrong as it is, and a count that was set too high would bring back the collapse that the rests prevent. The same gain needs no setting where the daemon is left its default cores.

**Tests.** `AgentMachine.AnOwnOscillatorIsCheckedEvery9MsInACrowdThatSeldomAsks` and the one after it, `Overload.AnOwnOscillatorKeepsItsRateOnAHostThatRunsItLate`, and two of `Crowd`. `AgentMachine.AnOwnOscillatorIsCheckedEvery9MsInAnyCrowd` is expected to fail.
