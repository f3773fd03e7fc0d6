# A later marker or alarm undid what readers had been lifted to

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** With no agent running, time went back within one epoch in four ways.

| what came | back by |
|---|---|
| a marker, then two changes of timescale | 3.04 s |
| a jump under a dated marker, then an undated marker | 2.1 s |
| an unmarked freeze, then an alarm | 2.6 s |
| an unmarked freeze, then a bound that grew to cover it | 0.5 s |

**Cause.** The region had one place for a date and one for the host's last time, and each signal wrote over it. `judge` applied the lift only when nothing else had happened.

**Fix.** One rule: until the agent publishes again, nothing that the host writes lowers a reading. The kept times only rise, and do not give way to another timescale's while the agent has yet to see it. The lift is applied whatever the disruption, and always once the bound is over 100 ms. That last part [made the clock step, and was replaced](vague-clock-steps-forward.md).

That first form still failed one drawn history in 20,000. The agent had seen the new timescale, so the old one's last time could be written over, but the clock was still below that time. The agent now rises to it first. Then 240,000 fresh histories kept order.

0.4.0's `judge` was run beside the new one, on the same terms. They kept order in 20,000 histories of dated markers for each of: no other fault, wide bounds, alarms, and changes of timescale. In the four cases above, a loaded library of 0.4.0 is still wrong.

**Test.** `Terms.KeepOrderThroughAllOfThese`, the five before it and `Terms.LeaveNoLiftOnATimescaleThatTheHostHasLeft`, in tests/clock/page/terms_test.cpp.
