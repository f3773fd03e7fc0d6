# A TSC that the kernel had declared unstable was accepted

**Found by** a search of other projects' bug reports, and then shown with Debian's kernel under emulation, with `nohz=off highres=off`.

**How it showed.** The kernel's watchdog marked the TSC unstable, and both programs started all the same.

**Cause.** We took "withdrawn" to mean "missing from `available_clocksource`". That file hides a source only while the tick is in one-shot mode. With a periodic tick it read `refined-jiffies jiffies tsc`.

**Fix.** The list is in order of rating. An unstable source is rated 0, and `jiffies` has 1, the lowest valid rating. With a periodic tick `jiffies` is always listed, so only what comes before it counts.
The start, the running watch, the hook and `cotime qualify` share that one function.

Asking for `tsc` as the *current* source would refuse sound guests on kvm-clock. The kernel's log has the verdict in words, but the programs may not read it.

**Tests.** `CounterIsRefusedThoughAKernelWithAPeriodicTickStillListsIt` in tests/common/platform/machine_test.cpp, and `test_nothing_is_served_once_the_kernel_has_withdrawn_the_tsc` in tests/daemon/test_machine.py.
