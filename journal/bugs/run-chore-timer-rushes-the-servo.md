# Under `cotime run`, a timer for chores made a servo fire a burst

**Found by** the tester of applications.

**How it showed.** A timerfd of 100 ms was first read while a servo of 1 kHz made its first sleeps. The program's clock stepped by up to 95 ms, and the servo fired as many cycles back to back.

**Cause.** The first loop to lock took a step of up to its own period. A timer locks at its first read, and a sleeping loop at its third or tenth sleep.

**Fix.** A thread's first 32 sleeps are noted by their length, until it is on the schedule. A step of over `--period` is put off while such a thread's sleeps are shorter than the step. The slow loop meanwhile reaches its ticks by a delay.
To wait for all short sleeps to stop was weighed, but any poller would then keep a slow leader late by its own clock for good.

**Test.** `ClockSteps.ATimerForChoresThatIsReadFirstDoesNotRushAServoThatIsStarting`, and the test after it.
