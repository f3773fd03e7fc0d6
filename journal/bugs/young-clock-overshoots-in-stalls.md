# A young clock overshot while most of its exchanges stalled

**Found by** a [search](late-model-lifts-a-clock-past-the-truth.md) of drawn faults in virtual time. It ran 60 mixes of stalls, gaps, kills and pauses on 60 hosts each. Of those 3,600 hosts, 25 overshot, in 9 mixes, by up to 24 µs. Release 0.5.0 does the same.

**How it showed.** Nine in ten of an agent's exchanges stall, for up to 12 ms. The guest is paused 0.1 s after its boot, for 1 s.
Within 0.3 s of the resume, its clock passed the true time by more than the promised 250 ns. Every reading was within its bound, and in order.

**Causes.** We traced every round of the 26 guests that overshot. The checker was right each time.

| guests | what happened |
|---|---|
| 22 | The first round after a marker had no sample, so the clock ran free, milliseconds behind. In a later round the daemon published its time just before it answered. That lifted the clock to between 98 and 994 ns under the proof's lower edge. The agent took only a clock that was 1 µs off to be behind. So it put this one on the edge, at the known frequency and with no leeway, and the clock drifted across before the next good exchange |
| 3 | The clock was ahead, and its frequency was a guess, 130 to 240 ppm too slow. Some guesses came from two stalled exchanges. The 10 µs of leeway were gone in tens of milliseconds |
| 1 | The clock was well inside its proof. That is [still open](clock-drifts-through-a-wide-proof.md) |

A clock that stands escapes the first cause by luck: it stands while the agent thinks, and is then over 1 µs behind.

**Fix.** A clock that stands or runs free is behind if it is under the lower edge at all. And a guess is no guide for a clock that is ahead, as it already was none for one that is behind.
Such a clock takes its frequency to be at least 100 ppm above nominal, within the proof. It does not take its edge's, which may be 1% fast: that model may be the last for hours, and a lead takes twice its length to pay back.

The table counts guests that overshot. Virtual time repeats exactly, so each figure is of one run. *Young* is the scenario above, and the same with three stalls in ten, of up to 100 ms.

| change | the 9 mixes, 540 hosts | the same, 2,160 other hosts | young, 4,000 hosts | young, 8,000 other hosts |
|---|---|---|---|---|
| none | 26 | 59 | 41 | 91 |
| only a clock that stands is behind at once | 26 | | | |
| also one that runs free | | | 11 | |
| that, and a lead follows its edge if the proved frequency is within 1,000 ppm | 1 | 6 | | |
| both, and the free clock falls back to 10 µs short | 1 | 6 | | |
| the free clock's rule, and a lead's guess is at least nominal | 1 | 4 | 5 | 19 |
| the free clock's rule, and a lead's guess is at least 100 ppm above (**kept**) | 1 | 4 | 0 | 1 |

The five that are left in the mixes were all inside their proofs. The last of the young ones is [another bug](late-model-pulls-a-clock-back.md), which the old code shows on the same seed.
A counter that is over 100 ppm slow can still outrun a guess, once the 10 µs of leeway are used up.

**What it costs.** Nothing that we could measure. A free clock that is just short now recovers as one that stands does. Old and new ran on the same seeds:

| | old | new |
|---|---|---|
| 25 mixes that had no part in the choice, 1,000 hosts: guests that overshot | 26 | 4, all inside a wide proof |
| the same: recoveries over 3 s; dropouts; avoidable ones | 2,904; 68; 25 | the same |
| the 9 mixes, 2,160 hosts: recoveries over 3 s; dropouts; avoidable ones | 11,422; 122; 63 | 11,421; 121; 62 |
| scenarios/paths.toml with drawn paths, 200 hosts: dropouts; slowest recovery | 552; 1.80 s | the same |
| drawn faults, 100 hosts of 8 guests for 30 s: dropouts; slowest recovery | 231; 575 ms | the same |
| 512 guests, two pauses just after the boot: mean recovery | 568.1 ms | the same |

If the agent stops for good just after it has steered a lead at a guessed frequency, the clock may now run up to 200 ppm above nominal. Its bound allows for that.

**Wrong guesses.** We first traced one case, from its last rounds only, and took it for a clock that could not have known where zero was. It had been proved to be behind 80 ms earlier.
We then blamed the young frequency alone, but five of the 22 had a settled one. Our first count was one host of the 3,600: the search printed only two breaches of each mix, and those of [another bug](wide-bound-stands-further-ahead.md) hid the rest.

**Tests.** `FreeClock.JustShortOfItsFirstProofStaysBehind` and `Boot.ALeadThatIsPaidBackAtAGuessedFrequencyDoesNotOvershoot`, in tests/servo/sync/recovery_test.cpp, have one cause each.
`test_a_young_clock_whose_exchanges_stall_does_not_overshoot`, in tests/sim/virtual/test_fleet.py, has both.
