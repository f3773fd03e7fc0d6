# With a steered reference, guests rode out 350 ms where 400 were promised

**Found by** a tester, with `reference = "monotonic"` and `steering_limit_ppm = 1`. **The promise was wrong,** and the manual now has the formula. Every bound was true.

**How it showed.** With round trips of 250 ns, SYNCED ended 349 to 366 ms into an outage. With `raw` it lasts 1.7 s.

**The arithmetic.** The bound starts at half a round trip, and has 875 ns left. It grows by these:

| part | ppm | could it be less? |
|---|---|---|
| twice the steering limit | 2 | No. The exchanges measure the reference as it was steered. It may have been at one limit throughout, and go to the other |
| the envelope's step | 0.25 | No. It is the guest's crystal, which owes nothing to the host's steering |
| what the evidence leaves open, at its best span of 2.2 s | 0.22 | Only on a quicker path |

That gives 351 ms, so the agent loses nothing to rounding or to a margin of its own. Nothing is counted twice. Even perfect evidence would leave 389 ms.
`SteeredReference.CanReallyBeOverAMicrosecondOffWithin400MsAtALimitOf1Ppm` plays a history that keeps every assumption, in which the clock is truly over 1 µs off before the 400 ms are up.

**Turned down, without a trial: telling the guest how the reference has been steered.** If the daemon proved that, the limit would count once and not twice while the steering is near the middle of its range.
But the operator declares only a range around *some* fixed rate, so nobody knows where that middle is. And the promise covers round trips of 0.9 µs after one second. Those leave 62 ns at 400 ms, which is 0.15 ppm, so no knowledge of the past could keep it at 1 ppm.

**The slow return.** After a hung daemon, those guests took 1.0 s to return, against 0.14 s with `raw`. That is the trial, as the tester had guessed. A guest whose rounds have been kept waiting enters at once only with a margin of over 400 ms, which this one never has.
On scripted time it returns in under 0.2 s if its rounds come on time, and in 1.0 s if one of them is 40 ms late. With `raw`, that late round changes nothing. The trial shows that the margin outlasts the host's gaps, and it is within the promised 3 s, so it stays.

**Tests.** `SteeredReference.RidesOutWhatTheManualsFormulaGives` compares 36 cases with the formula. `SteeredReference.ReturnsAfterATrialOfASecondIfTheHostIsBusyAndTheMarginShort` has the return.
