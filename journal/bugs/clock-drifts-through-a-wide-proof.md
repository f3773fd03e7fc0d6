# A clock inside a wide proof can drift through the truth

**Found by** tracing [the overshoots](young-clock-overshoots-in-stalls.md) of a search in virtual time. **Open.**

**How it shows.** After a marker, the first exchange stalls, and proves the time only to about a millisecond. The clock is well inside that proof, and happens to be tens of microseconds off. It runs on at the last known frequency.
No better exchange comes for 100 ms or more, and the clock drifts through the truth. Its bound is a millisecond or more, and stays true.

It showed on 5 of 2,700 hosts of the nine worst mixes, in which up to nine exchanges in ten stall for up to 100 ms. The worst passed the truth by 32 µs. The two worst had a known frequency of about 400 ppm, which was a guess.

**No steering prevents it.** Let the clock have its first bound at a time at which it is more than *a* = 11 µs from both edges of the proof. A marker voids the frequency, so the proof allows two histories:

- the truth is *a* above the clock, and its frequency is *f* under the known one;
- the truth is *a* below the clock, and its frequency is *f* over it.

The agent has the same evidence in both, so it steers the same. In the first the clock may never be 250 ns above the truth, and in the second never 250 ns below.
After (*a* + 250 ns) / *f*, the second truth is 500 ns above the first, and no reading meets both demands. That is 113 ms at 100 ppm, and about 1 ms at the envelope's 1%.

So the clock would have to be outside the proof before it gets a bound.

| turned down, without a trial | why |
|---|---|
| Give no bound while the clock is inside a wide proof | It hides the crossing from the checker, and takes a true bound from the application for as long as exchanges stall |
| Stand until the lower edge has passed the clock | It stands for up to the proof's width, which was 0.1 s and more, and must then run 1% slow to stay under that edge. A running agent must not leave a clock standing |
| Excuse it in the checker | The checker sees readings, not proofs. An excuse for wide bounds would have hidden most of the 25 overshoots that could be prevented |

A better guess of the frequency would make the crossings smaller. It would not prevent them.

**Test.** `StandingClock.DoesNotDriftThroughTheTruthInsideAWideProof`, in tests/servo/sync/recovery_test.cpp, is expected to fail.

**On the [ceiling](../ceiling.md)** that test passes, and has lost its mark. We did not trace why. With stalls of up to 100 ms in nine exchanges of ten, 6 hosts of 3,000 still overshoot, by up to 6.3 µs.
We traced two. Each was paused before it had measured its frequency, and then coasted for half a second inside a proof that was milliseconds wide, 60 to 70 ppm off.

**Tried: leaving the proof first.** With [this patch](../../experiments/wide_proof/leave-first.patch), a clock that a marker has left inside a stalled proof slews to its lower edge, and has no bound until it is there. The checker then finds no overshoot on those hosts.
But it looks only at bounded readings. Such a clock still passes the truth, on its way to an edge that is up to milliseconds below, and the application has lost its bound as well. We did not keep it.

`test_a_young_clock_does_not_drift_through_the_truth_in_long_stalls`, in tests/sim/virtual/test_fleet.py, is expected to fail.

**What this is not.** A clock whose first exchange was a good one knows its side, however wide the proof then grows. [That overshoot](new-crystal-outruns-the-leeway.md) is fixed, unless [the round is held up before it steers](held-up-round-forgets-its-side.md).
On 3,000 fresh hosts of the test's scenario, the same three overshot before that fix and after, by up to 6.7 µs. The test now also fails if more than one of its 200 hosts overshoots, or any by over 32 µs.
