# Of a drift out of the envelope, only the last round is found wrong

**Found by** the tester of the core. **Open.**

**How it showed.** Oscillators drifted by 0.5 or 1 ppm a second, with round trips near 1 µs. Readings were up to 370 ns outside their bound in up to 0.5 s that the audit called good, and their stamps kept that bound.

**Cause.** Every quick exchange that fitted the proof counted as a confirmation. But the envelope holds one edge of the proved interval back while the truth crosses it, and the exchanges fit until the other edge gets there too.

**A fix that was undone.** A sound interval has room for the least delay in each direction. So a round confirms nothing while the interval is under three quarters of the best round trip. A width that lasts for some seconds becomes the measure instead, or a path whose quickest messages never meet would confirm nothing for good.
In the same trial no wrong reading was then good on the slow path, and no stamp kept a false bound.

But on real paths a sound proof is that narrow too, for up to 1.4 s at a time. A plain jump then convicted all that time, and the audit called only 96.7 to 98.6% of clean time good, where a fault test asks for 99%. Without the rule it is 99.4 to 99.7%.
A share of 0.55 gave 99.3 to 99.5% on those three seeds, but we did not try it against the drift, and one false squeeze would still fail the test. The rule is kept as [a patch](../../experiments/squeeze/squeeze.patch).

**Left to try.** Convict the squeezed rounds only if the contradiction missed by under a round trip, as a drift's does and a jump's does not.

| option that lost, on paper | why |
|---|---|
| Convict all the evidence that was refuted | On a shared oscillator that may be days, for one jump |
| Confirm only if the exchange's middle is within the bound | A lopsided load would confirm nothing for as long as it lasts |

**What that fix left.** An error within one direction's least delay looks just like an asymmetry. It stays unfound if that delay is under a quarter of the round trip, or if the drift is slow enough to be taken for the usual width.
With round trips of 150 ns, one reading in that trial was 3 ns outside its bound in good time.

**Test.** `Unseen.ADriftOutOfTheEnvelopeIsFoundWrongFromItsFirstFalseBound`, which also holds the stretch to begin no sooner than the drift, is expected to fail.
