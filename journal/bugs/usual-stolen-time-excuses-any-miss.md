# A cloud's usual stolen time excused a miss of any size

**Found by** a review of the checks.

**How it showed.** A failed claim about time became "could not judge" once the hypervisor had taken 0.2 s. That was summed over the test's cores, so 3% of eight cores passed it in under a second. The size of the miss played no part.

**Cause.** The rule was written for a frozen core, but measured any stolen time.

**Fix.** The kernel's count is sampled every 50 ms, and only samples in which one core lost over half of that count. Where a miss has a size, the freeze must also be longer than it.
The test of stalled vCPUs still takes the sum, since it counts ticks, and any stolen millisecond can spoil one.

**Tests.** `test_the_usual_few_percent_excuse_no_dropout` and `test_a_freeze_excuses_no_miss_that_is_longer`.
