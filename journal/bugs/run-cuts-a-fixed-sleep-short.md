# With `--relative-sleeps`, a fixed sleep of whole periods could end early

**Found by** the tester of applications.

**How it showed.** A loop of 4 ms read the clock as it woke, worked for 2 ms and called `usleep(4000)`. With the kernel's clock 400 ppm slow, 58 of 145 such calls ended up to 2 ms early.

**Cause.** The program's clock was raised to exactly the deadline as the loop woke. That reading plus the fixed length was exactly the next tick.

**Fix.** It is raised to a nanosecond past the deadline. To refuse lengths of whole periods was weighed, but a loop with no work asks for just those.

**Test.** `RelativeSleeps.AFixedSleepOfAWholePeriodKeepsItsLength`.
