# A guest with no clock does not page until a dead agent's margin has run out

**Found by** the tester of marking and monitoring, on the programs after 0.4.0.

**How it showed.** With `max_unchecked_s = 600`, a guest rebooted and its agent did not start. After 90 s with no clock, Prometheus had only the warning `CotimeGuestCoasting`. On the default setting `CotimeGuestSilent` had fired. The wait can be an hour.

**Cause.** Since [an earlier fix](silent-agent-pages-while-synced.md), `cotime_guest_coasting_seconds` holds back `CotimeGuestSilent`. That figure is only an upper limit, so the rule takes the guest to be better off than is known.

**Fix.** The host cannot tell this guest from one that still reads SYNCED, so one of the two must be paged wrongly. A margin now excuses a silence for five minutes at most, as a marker does.

**Test.** `test_a_guest_that_comes_back_with_no_agent_pages_whatever_its_margin`, in tests/monitor/test_counts_and_panels.py.
