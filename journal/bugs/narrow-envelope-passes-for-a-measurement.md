# With a narrow envelope, a save stored a frequency that nobody had measured

**Found by** the recorded check, when it was repeated with 24 guests. By the code, release 0.4.0 has it too.

**How it showed.** A counter was 328 ppm slow, and its agent was restarted with `envelope_max_ppm = 1`. A marker or an alarm took the evidence away. `cotime calibration save` then exited 0, and replaced the stored -328,300 ppb by 0.
It came three times in one guest. No reading was wrong, since a stored value is only a starting guess.

**Cause.** A save takes the agent's values once the frequency is proved to within 2 ppm. With no evidence that bound is the envelope's, so an envelope of 2 ppm or less passed for a proof.

**Fix.** The exchanges must also span enough time for 2 ppm to add up to half a round trip. Under the default envelope no such bound comes sooner than that anyway.
Asking only for one exchange would not do: one exchange says nothing about frequency, so the estimate is still the envelope's.

**Test.** `StoredValues.ANarrowEnvelopeIsNoMeasurement`, in tests/servo/sync/stored_values_test.cpp.

**Two false alarms of the same run.** It also reported two steps back between handles, and a wrong reading just past what an unmarked jump explains. Those counters ran 0.3% and 0.76% slow, and the harness moved them by nominal nanoseconds.
So its freeze of 4.2 s was a jump back of 32 ms, under [a marker of another timescale](jump-back-on-another-timescale.md), and its jump of 1 ms was one of 1.008 ms.
