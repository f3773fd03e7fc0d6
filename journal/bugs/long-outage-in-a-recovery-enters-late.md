# A long outage that begins just after a recovery's first round makes SYNCED late

**Found by** reasoning about [the fix for an overshoot](new-crystal-outruns-the-leeway.md), whose price it is. **Open.**

**How it shows.** A guest resumes with its clock ahead, and makes one round. Then the daemon or the agent is away for an hour. On its return the clock is 1.8 s ahead, and SYNCED takes 3.6 s.
On a counter that is 499 ppm fast, both figures double. The bound stays true, and the clock neither steps nor overshoots.

**Cause.** One round does not measure the frequency, so a clock that is ahead runs at the highest that the envelope allows. It gains up to twice `envelope_max_ppm`, and pays that back at half speed.
With the default envelope, the 3 s are missed after an outage of 45 minutes, or 23 on a counter at the envelope's edge. The outage must begin before the second round, which is due 8 ms after the first.

**Why the gain has no end.** Two counters at opposite edges of the envelope give the same first round. After T seconds their true times lie 2T x `envelope_max_ppm` apart, and the clock reads the same on both.
So once that distance passes 1.5 s, the clock has either passed the truth on one, or is too far ahead of the other for 3 s. Any rule breaks one of the two promises.

**Left to try.** A rule may still choose the likelier case, in which the frequency has hardly changed. It would end the gain at about 1 s, and overshoot only after hours on a different crystal.

| where the end could be | why it is not there |
|---|---|
| In the published model, as a slew's is | A model has two lines. This clock needs three: its slew back, the envelope's edge, and the old frequency. A third changes the page that running applications read |
| In the agent, as it coasts | That helps only if the daemon is the one that is away. It is one more rule, for a window of one round |

**Test.** `Holdover.AnHoursOutageAfterTheFirstRoundOfARecoveryIsMadeUpWithin3Seconds` is expected to fail. It asserts that SYNCED returns within twice the gain, with no overshoot.
