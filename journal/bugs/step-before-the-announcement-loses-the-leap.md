# A fed guest that is stepped before its host announces a leap second misses that leap

**Found by** the tester of the clients, on the programs of 0.8.0.

**How it shows.** An emulated VM ran a real kernel and chronyd, on the shipped configuration. It had a marked pause on the day of a leap second, and its host announced the leap 10 s later. The guest's kernel did not leap, so 3 s after the leap its system clock was 1 s ahead. With the announcement before the pause, it leapt and was 9 ns off. cotime's own UTC does not rest on that clock.

A host that follows PTP hears of a leap at most 12 hours ahead. So any pause, restore or move on that morning is enough. This is none of [the three cases that were known](fed-guest-leaps-apart-from-its-host.md).

**Cause.** `leapsectz` makes the guest's chronyd raise the kernel's flag without waiting for the host. A step then makes Linux forget the leap, until the flag is lowered and raised again. The feed brings that about by announcing the opposite leap, but only in the 1.5 s after the step, and only if the host has announced a leap by then. A later announcement changes nothing, since the flag is up already.

**Fix.** The feed also announces the opposite leap when it first hears of one.

**Cost.** The kernel takes up to 2 s more to arm the leap again. If the host is stepped within those 3.5 s, it forgets its leap while the guest arms one.

**Test.** `test_a_guest_that_was_stepped_hears_of_the_opposite_leap`, in tests/agent/test_chrony.py. It checks the feed's samples, since noise could step an emulated guest once more and so hide the bug.
