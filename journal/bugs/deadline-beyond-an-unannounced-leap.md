# A deadline beyond a leap second that is yet to be announced is a second wrong

**Found by** the tester of the clients and connectors, from the code.

**How it showed.** The reference was `tai`, on a stand-in for the kernel's clocks. Late on 29 June, `cotime_from_utc` gave 01:00 on 1 July a bound of 10 ms. On 30 June the leap second was announced, and the same call gave a time that was 1 s later.

**Cause.** Against `tai` or `monotonic` the system clock cannot be steered, so a prediction hardly widens with its distance. But a kernel can be told of a leap second only on its day, and the library took silence for no leap. Under `raw` with a limit of 1 ppm, the bound passes a second within 75 minutes, which hid this.

**Fix.** Nothing is predicted in UTC past the end of a month that is over an hour away, unless its leap second has been announced. Time daemons give hours of notice; a leap with less is a step like any other.
Doubting every month's end until it has passed was the other option. A loop that fires by UTC would then lose SYNCED at twelve midnights a year.

The first version [missed arrays](near-deadline-lends-its-bound.md).

**Cost.** Such a deadline is unbounded. Its time is the same as before. A program that still has 0.4.0's library gets the old bound.

**Test.** The two `DistantDeadline` tests in tests/daemon/utc/calendar_test.cpp. The first case, run again, is unbounded before the announcement.
