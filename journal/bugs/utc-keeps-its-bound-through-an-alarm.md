# A deadline in UTC kept its bound through the host's suspend

**Found by** the tester of the connectors.

**How it showed.** For 211 ms after a resume, `cotime_from_utc` was wrong by the whole sleep of 2 s, with a bound of 3.5 µs. A wait for such a deadline returned ON_TIME.

**Cause.** The daemon looks at the system clock only while its reference is fine. The last translation had a steering limit in force, and so claimed all of the future.

**Fix.** At an alarm the daemon publishes the translation once more, with no bound past its last look. It starts afresh after the alarm. That also mends libraries that are already loaded.

| other option | why not |
|---|---|
| Go on looking during the alarm | The looks would rest on a reference that is in doubt. Claiming nothing for them takes a segment each, and 200 ms of them would flush the whole history |
| Publish the limit as suspended | That raises an alert, and blames the host's time daemon |

A step of the system clock during an alarm is no longer counted in `steps`, and no longer suspends the limit for 10 s.

**Tests.** `Reference.AnAlarmEndsEveryClaimAtTheLastLook` in tests/daemon/utc/steering_test.cpp, and `test_no_deadline_has_a_bound_while_the_host_suspends` in tests/daemon/utc/test_hosts.py.
