# Spot checks: seven rounds of eight do almost nothing

## The problem

In 0.7.0 every round ran nine exchanges, steered, published a model, kept its evidence and wrote a report. On an own oscillator that is 128 times a second, and only one thing needs that rate: an unannounced jump must show within 9 ms.
The estimator gathered eight rounds into one measurement anyway, and the margin of 1.7 s loses 4% in that time.

[How the two meet](meeting.md) is another question. This one is about what a round does once they have.

## What a round costs, and the floor

We timed the parts with a fault module, on an AMD EPYC VM whose other cores were compiling. The agent shared its core with an endless loop, and the daemon polled on another. These are medians of 700 rounds, in µs, from the wake-up to the next sleep.

| | until the first request | exchanges | steering | publishing | report and booking | in all |
|---|---|---|---|---|---|---|
| 0.7.0 | 18 | 25 | 21 | 15 | 15 | 93 |
| first design: a round that keeps the model | 19 | 7 | 13, with the booking | | | 38 |
| **a skimmed round** | 5.5 | 8 | 7, with the booking | | | 20 |
| a round that publishes | 18 | 24 | 27 | 16 | 16 | 100 |

An empty `nanosleep` loop cost 25 to 31 µs of CPU for each wake-up there, and 40 on an idle core. That is the floor, and no agent can be cheaper on that machine. One `getrandom` cost 4.4 µs.

**We had expected the exchanges to be the cost. They were a quarter of it.** After 8 ms of sleep in a VM all is cold, and a round costs what it touches. Its profile is flat: but for the wait for an answer, no function has 5%.

We then guessed that the cost lay in the number of pages, and linked the 200 functions that the timing thread runs side by side. That gained nothing. Of two agents on one core the one that started first was 8 µs cheaper, whichever way it was linked.

Counted by the kernel, beside an endless loop and a daemon that polls, the timing thread took 50 to 53 µs a round on average. In the same three runs 0.7.0's took 112 to 118, and an empty wake-up 23.

## The options

| option | outcome |
|---|---|
| One exchange in every round, and a model in every round | It saves only the burst: 15 of 93 µs. Not built |
| One exchange; then look at the page, give the sample to the proof, and keep the model | Built first, since it changes no order of events. 38 µs, because it still touched the page, the ceiling, the statistics and the kernel's random numbers |
| **One exchange, held against the proof without changing it, and set aside** | Kept. 20 µs. The round looks at its markers and at what the host says, and at nothing else |
| Hold the exchange against the published bound | The same cost, and a looser test: the bound reaches as far on the near side of the estimate as on the far side |
| Let the streamed exchanges feed the estimate, and drop the burst | Not built. It would save 2 µs a round on average. And the first stream after a sleep is lopsided, as below |

| midpoint less the fitted line, ns | 10th percentile | median | 90th | round trip, median |
|---|---|---|---|---|
| a stream that is the round's first exchange | -127 to -161 | -13 to -48 | 10 to 14 | 231 to 266 |
| a stream at the end of a burst | -9 to 1 | 4 to 16 | 17 to 28 | 110 to 199 |
| the least delays of one burst's plain exchanges | -9 to 7 | 4 to 17 | 15 to 33 | 190 to 550 |

So a cold stream is a good proof and a poor estimate. One burst by itself is steady to about 10 ns, which is under the 20 ns that the filter will believe of any block.

## The rules, and the mistakes that led to them

- **Samples that were set aside count only while the evidence lasts.** A marker, a new timescale or another steering limit empties the evidence, and they go with it.
- **A skimmed round still reads the host's word and the vouching.** At first it did not. A new timescale then went unanswered for 62 ms, and five tests of epochs failed.
- **A round that is due for a burst is never skimmed.** At first only the model's age decided. A daemon that answered one round in fifty then mostly met a spot check, and the estimate starved: its 90th percentile was 203 ns, where 100 is the limit.
- **Age counts from entering SYNCED,** and not from the first evidence. After an outage of 30 s the evidence is old, but the frequency must be found again.
- **An unanswered round publishes,** so the last spot checks count before the margin is needed.
- **The report counts each spot check as a round of its own,** once the next full round has shown what it could have seen. At first every dropout was dated from the last publication. The audit then called 98.9% of clean readings good under random faults, where 99% is the limit. To be such a witness, a spot check looks at the markers after its exchange as well as before.
- **A gap before a spot check is not all sleep.** At first it counted so, and an agent that was stopped inside a spot check blamed its dropout on `no_clean_sample`.
- **Bursts come back where they scatter.** On a path where 85% of requests are up to 600 ns late, the 99th percentile was 50 ns with one burst in eight rounds, and 38 with this rule.

## The error that rose, and why

Beside 0.7.0, the benchmarks' worst error rose by 20 to 70 ns. Those runs took turns on noisy machines, and their figure includes up to 150 ns for the check of a reading. So we first doubted it.
`experiments/side_by_side` runs the agents of several builds on one daemon at the same time, and takes the narrowest of 16 readings. These are 100 own oscillators on 7 idle cores, in ns.

| | mean | deviation | p99 | the median guest's worst |
|---|---|---|---|---|
| 0.7.0 | -10 | 5.8 | 24 | 25 |
| a burst in every round | -10 | 5.8 | 24 | 25 |
| ... in every second | -11 | 5.8 | 25 | 26 |
| ... in every fourth | -14 | 6.9 | 29 | 31 |
| ... in every eighth, as it was shipped | -19 | 7.9 | 41 | 36 |

So it was real, and mostly a bias. We had expected scatter, from fewer samples. The estimator allows for the direction whose delays vary more, by a share of a burst's span that was 1 for a block of one burst and 0.44 for a block of eight.
Spot checks left one burst in each block, and so more than doubled the allowance. We then scaled it, in another run:

| the allowance | mean, a burst in every round | ... in every eighth | p99 there |
|---|---|---|---|
| none | -2 | -2 | 17 |
| as it was | -9 | -18 | 35 |
| twice that | -16 | -35 | 60 |

0.7.0 had -8 and 23 in that run. With no allowance the mean does not depend on the number of bursts, so on this machine all of the allowance is bias. Probably the span comes from a burst's caches warming up, and not from chance.
But a path with random jitter in one direction needs it: without it, the unit test of that has 38 ns where 25 is the limit. **The share is now 0.44 for every block,** which is what 0.7.0's full blocks had. With 0.4 that test has 26.

## What it costs

In virtual time, on the same seeds. The error is the median host's worst, in ns.

| | every round a burst | with spot checks |
|---|---|---|
| ferrowind.toml, 8 hosts: error, own; shared | 110; 22 | 128; 24 |
| 400 drawn paths: error; dropouts; avoidable ones | 281; 321; 1 | 290; 324; 1 |
| 40 hosts with drawn faults | 624; 301; 2 | 656; 303; 3 |

The last two rows were taken before the rule on scatter.

- Two limits of accuracy in the unit tests rose with it: from 35 to 40 ns on the path above, and from 270 to 275 ns after a hidden ramp of 500.
  The errors themselves rose by more, since the old limits had room: from 26 to 38 ns, and from 257 to 273. On that path the clipped scatter settles near 20 ns, so a block gets only one or two bursts. Running all eight whenever the scatter passes 20 ns gained nothing.
- The margin that an application sees is up to 62 ms older. Live, it was 1.62 to 1.82 s, against 1.65 to 1.90. An outage of the agent begins with that margin.
- After a jump, the page takes the bounds back from the last publication, and not from the last spot check. So up to 62 ms more of good stamps lose their bound, as up to 125 ms always did on a shared oscillator. Publishing the good samples first would show a SYNCED model that is already known to be wrong.
- A dropout for a lost file, or for a counter that went back, is dated from the last report. That is up to 62 ms earlier than before.
- A steered reference gains nothing. Its margin of 350 ms has no 62 ms to spare, and CPU is never bought with a dropout.
