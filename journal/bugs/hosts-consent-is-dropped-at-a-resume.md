# A consent that was given on the host is thrown away when the guest resumes

**Found by** the third tester of the core, on the programs after 0.4.0.

**Promise.** If `cotime new-epoch` exits 3, the consent stands, and takes effect when the guest answers. After a leap with no dated marker, SYNCED returns at that command.

**How it showed.** Twelve guests were paused, and `cotime new-epoch --all` said of each that it "has consent for when they do". They resumed with counters that had leapt by 100 s.
In two runs, 3 guests of 24 did not begin an epoch, and were still 98 s ahead after 3.5 s. Left alone they need 200 s. With the consent given just after the resume, 12 of 12 were SYNCED.
It is a race: in ten later runs it showed for 1 guest of 120. A first try, with three paused agents and three dead ones, showed nothing.

**Cause.** `Agent::follow_consent` runs in the main thread. It drops a consent if the last report needs none, is on the host's timescale, and had a recent sample. After a pause, that report may be from before the pause: it is whenever the main thread wakes before the timing thread.
`since_last_sample` was worked out in that same old round, so it is small. A guest on another timescale is not affected.

**Fix.** The agent drops a consent as needless only on a report from a round that began after it first saw that consent.

**Test.** `test_the_hosts_consent_outlasts_a_pause_after_which_the_timing_thread_wakes_last`, in tests/clock/page/test_faults_together.py.
