# The checker took the middle of a catch-up for a step

**Found by** CI, in a boot of 512 guests on four busy cores: `slews_only` broke in 1 of 4,885,204 checks. The soak had seen the same once in about 110 boots, by 104 µs.

**How it showed.** Nothing but the count was left, since 512 late boots filled the list of breaches. The message was also the same for a step and for a clock that ran too slowly.

**Cause.** The fault is in the checker. A step is over half of a correction, and over 100 µs, within 100 µs. The checker took the correction's size from the errors that the reader had seen, but left out the reader's first reading of a set clock.
So at the second reading the size was 0, and any gain of 100 µs was a step.

In a crowd, the first exchange may stall for hundreds of milliseconds. The clock is set that far behind, and its next round catches up in 20 ms, at 10 to 50 times the usual speed.
A reader there looks every 150 ms, so its first reading often falls in that slew. Its second comes 5 to 15 µs later, since its log's pages are cold.

**How we knew.** We had the checker print each gain of over 2 µs that only the 100 µs excused.

| boot | what it printed |
|---|---|
| 512 guests on 4 busy cores, SYNCED in 3.9 s | 4 gains, up to 12 µs. Each was at a reader's second reading, with a size of 0 |
| 400 guests on 2 busy cores, 4 runs | 2 gains, up to 17 µs. Too few exchanges got through |
| 160 guests, half of whose exchanges stall for 300 to 600 ms, 3 runs | 15 gains, up to 86 µs |
| the same with 700 to 1,300 ms, 5 runs | 10 breaches in 4 runs, by 101 to 172 µs. Each was at a second reading, while 180 to 870 ms were left to correct |

CI's boot took 7.6 s. Its breach left no trace, so that it was of this kind is an inference.

**Wrong guesses.** [A late publication](late-publication-stalls-a-slew.md) had been blamed for the 104 µs, which were read as a lag. They fit the threshold for a step far better.
We also suspected an agent that is held up between steering and publishing. The page restarts such a slew from the clock's present time, and a trace of every publication showed no jump.

**Fix.** The checker could know too little of a correction's size in three ways.

- The first reading now counts.
- A reader may come in at the very end of a slew. If it was away when the clock was set or a hold ended, it judges steps from 200 µs later. By then it has seen so much of an even slew that half cannot pass in 100 µs. A reader that was watching judges at once, as before.
- A reading whose wide bracket held the truth passed for the end of the correction. Now both ends of the bracket must be near.

The last boot of the table then held in 5 runs of 5. Steps and rates now have messages of their own, and the report lists the first breach of every promise.

| turned down | why |
|---|---|
| Allow for all that the error may have grown by between two readings | With 150 ms between them, real steps of up to 1.5 ms would pass. Unseen growth matters only above 20 ms, which takes 2 s of a clock that runs 1% slow, and then only in the slew's last 200 µs |
| Catch up more slowly | The clock kept its promise |

**Tests.** `Readings.AReaderThatComesInDuringACatchUpSeesNoStep` and `Readings.ABracketAroundTheTruthDoesNotEndACorrection`, in tests/sim/judge/readings_test.cpp, fail without the fix. The two between them plant the nearest steps that must still be caught.
