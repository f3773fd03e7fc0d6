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

**Tests.** `AgentMachine.AnOwnOscillatorIsCheckedEvery9MsInACrowdThatSeldomAsks` and the one after it, `Overload.AnOwnOscillatorKeepsItsRateOnAHostThatRunsItLate`, and two of `Crowd`. `AgentMachine.AnOwnOscillatorIsCheckedEvery9MsInAnyCrowd` is expected to fail.
