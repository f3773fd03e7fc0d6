# With `--relative-sleeps`, a second loop's pulse changed its width

**Found by** the tester of applications.

**How it showed.** Two loops of 1 kHz, 300 µs apart, each gave a pulse of 200 µs with `sleep_until`. The second one's lasted 660 µs, and the report said that every tick was on time.

**Cause.** Only its tick got the delay. To delay the other sleep too is impossible: the program finds that deadline passed, and makes no call.

**Fix.** Such a loop gets no delay. It steps the clock until it leads, unless the leader is of the same kind. It then fires at its own deadlines, and the report says that it has left the schedule. The same goes for an absolute loop, once it has left out three sleeps in a short time while it had a delay. At first one was enough, but a tester showed that one slow pass then took a loop off the schedule whose delay fitted. It takes nine if the loop's work alone may be the cause.

Two such loops cannot both be served. One offset puts only one of their deadlines on the tick, so the other wakes late by its own clock. The program itself then takes that lateness off its pulse.

**Cost.** An absolute loop of this kind loses three to nine pulses before the library knows it for one.

**Test.** `TickChoice.OfTwoLoopsThatLeaveOutPassedDeadlinesBothKeepTheirPulsesAndOneIsReportedOffTheSchedule`, and the drawn programs.
