# A chronyd that only watches takes the guests' margin on a corrected clock

**Found by** the tester of the fixes. **Open.** It is new since 0.6.0.

**How it shows.** The reference is `tai`, with a limit of 1 ppm. Another program keeps a correction of 30 ppm on the clock, and `chronyd -x` watches an agreeing server. The guests' margin is then 20 ms, not 355. With the daemon paused for 50 ms in each second, a guest was SYNCED for a third of the time. By the code that lasts for the daemon's first minute. Every bound is true.

**Cause.** That chronyd names a lasting rate of 0, while the clock runs at 30 ppm. Those are also the figures of [a daemon that starts within a slew](slew-is-served-and-saved.md), whose end the guests must allow for.

**Tried.** 6ce26821 heeded chronyd only after the daemon had seen the rate change. That spares this host, but brought back the false bound at the end of such a slew, which is worse. `time_source = "off"` avoids it.

**Test.** `SteeredRate.AWatchingChronydWidensNothingBesideAnotherProgramsCorrection` is expected to fail.
