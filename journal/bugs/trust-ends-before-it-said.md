# A cycle lost its trust before the time that it had been given

**Found by** the tester who checked a record under load against every promise.

**How it showed.** With a limit of 300 ns and the daemon dead, 5.54 s were given and 4.52 s kept.

**Cause.** `cotime_cycle_trusted_until` took the chord of the present model. An agent with no exchanges goes on steering, and kept only the end of SYNCED.

**Fix.** Both go by one curve, `widest_error`, which starts half as steep again as the chord. A round with no exchange publishes no model above it.

| tried | the true error in an outage of 1 s on a thermal ramp, which must stay within 30 ns |
|---|---|
| No new model without an exchange | 80 ns |
| Only one whose bound is no wider | 77 ns |
| Only one under the chord | 69 ns |
| A curve twice as steep | within it, but a cycle on UTC was given under 300 ms |
| **One half as steep again** | within it |

The reader also allows 4 ns for rounding. On a shared oscillator each nanosecond is worth some 20 ms. A new exchange may still bring the time forward, as the manual says.

**Cost.** On UTC or TAI, or for a limit under 1 µs, the time given is up to a third shorter.

**Test.** `Promise.RoundsWithNoExchangeKeepTheBoundWithinWhatWasSaid`, in tests/servo/sync/policy_test.cpp. `Cycle.SaysHowLongItStaysTrusted` has the reader's side.
