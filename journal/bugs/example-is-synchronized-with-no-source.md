# The example publisher marked its frames as synchronized with no grandmaster

**Found by** the tester of outside software.

**How it showed.** 15 s after the grandmaster's death, 4,720 of 4,800 frames had `smpSynch` 1.

**Cause.** It sent 1 for any tick that was on time, and a lost grandmaster leaves a cycle trusted.

**Fix.** It sends what `cotime_host_quality` gives, for a limit of 4 µs.

**Test.** `test_the_sampled_values_example_counts_from_the_top_of_each_second_of_tai` in tests/daemon/utc/test_hosts.py.
