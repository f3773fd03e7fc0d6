# The manual's advice on `maxslewrate` broke the steering limit

**Found by** the tester of the connectors.

**How it showed.** The manual said that chronyd keeps a limit if its `maxslewrate` is below it. With a limit of 1 ppm, a clock that was slewed at +0.9 and -0.9 ppm in turn had UTC SYNCED for 11% of 20 s. At 0.45 ppm it was SYNCED throughout.

**Cause.** The limit is on the change of rate, and a slew that turns round changes it by twice `maxslewrate`. The daemon was right to suspend the limit.

**Fix.** The manual and the doctor now say under half the limit. The manual adds that chronyd's changes of frequency count too. Doubling the limit inside the daemon would widen every bound, and change what a released setting means.

**Test.** `Advice.SlewsOfUnderHalfTheLimitKeepIt`, in tests/daemon/utc/steering_test.cpp.
