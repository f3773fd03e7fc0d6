# The host's standing was shown as fresh when nothing backed it

**Found by** the tester of the time sources.

**How it showed.** 15 s after the daemon's death and a step of 1 s, `now` and the doctor still said "synchronized within 527 us".

**Cause.** Only the source ran out. The text never read the standing's age.

**Fix.** The library adds the kernel's 500 µs for each second of age, and drops the word after 4 s, or when it cannot tell the age. So programs get the same as the commands, which say how long nobody has looked.

The same mistake was in three more places:

- The metrics froze during an alarm of the reference.
- The kernel's error does not grow in a suspend, so one from before is void until another is stated. This was found by reading.
- The feed took a sample in chronyd's queue for one that was read, for 28 s. It now fails after 0.7 s with any unread.

**Test.** `Standing.GrowsWithItsAgeAndRunsOutOnceNoDaemonLooks`, `TimeDaemonsWord.StatesNoErrorFromBeforeASuspend`, `test_an_answer_outlasts_a_restart_of_the_daemon_and_then_runs_out` and `test_samples_that_stay_unread_fail_the_feed_though_the_queue_has_room`.
