# Of a drift out of the envelope, only the last round was found wrong

**Found by** the tester of the core.

**How it showed.** Oscillators drifted by 0.5 or 1 ppm a second, with round trips near 1 µs. Readings were up to 370 ns outside their bound in up to 0.5 s that the audit called good, and their stamps kept that bound.

**Cause.** Every quick exchange that fitted the proof counted as a confirmation. But the envelope holds one edge of the proved interval back while the truth crosses it, and the exchanges fit until the other edge gets there too.

**Fix.** Once the truth is beyond an edge, no message can come nearer to that edge than its own delay. So a round is *firm* if its messages came within a quarter of the interval's width of both edges.
A contradiction by under 1 µs, or one of the frequency, takes back all since the last firm round. A greater one is a jump, and takes back one round as before.

The page's layout is unchanged: the model had spare bits, and the inquest keeps the last firm round in its question while none is open.

In the tester's trial, eight drifts left readings up to 617 ns outside their bound. None was audited good, and no stamp kept a false bound.

**A fix that was undone.** We first let no round confirm anything while the interval was under three quarters of the best round trip. On real paths a sound proof is that narrow too, for up to 1.4 s at a time.
A plain jump then convicted all that time, and the audit called only 96.7 to 98.6% of clean time good, where a fault test asks for 99%. That rule also needed a memory of the usual width, which a slow drift would have taught.

| option that lost, on paper | why |
|---|---|
| Convict all the evidence that was refuted | On a shared oscillator that may be days, for one jump |
| Confirm only if the exchange's middle is within the bound | A lopsided load would confirm nothing for as long as it lasts |
| Reach back to the last exchange that moved the edge | That needs no share of the width. But on a shared oscillator an edge hardly ages, so it may have been minutes ago |

**Cost.** A slight contradiction also takes back right readings, as far as the path had been slower than its best just before.

**What it leaves.** An error within one direction's least delay looks just like an asymmetry. So a drift that turns back before any contradiction is never found, and part of one is missed on a path more lopsided than three to one.
Until the contradiction comes, the audit calls those rounds good.

**Tests.** `Unseen.ADriftOutOfTheEnvelopeIsFoundWrongFromItsFirstFalseBound` and `Unseen.SoIsOneOfASharedOscillatorOrOnALopsidedPath` also hold the stretch to begin no sooner than the drift. `Unseen.AJumpTakesBackOneRoundThoughNoExchangeHasBeenTightOfLate` guards against the undone fix's fault.
