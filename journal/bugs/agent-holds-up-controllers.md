# The agent holds up a controller on its vCPU

**Found by** the benchmarks of 0.8.0. **Open,** and more frequent since [rounds have a deadline](../rescue-deadline.md).

**How it shows.** The aim is no hold-up over 50 µs. A round that has found no gap by its deadline runs above the controller, mostly for 0.1 ms. If the daemon is late, it spins there for up to 1.2 ms. [The figures](../hold-ups.md#what-the-rescuers-deadline-costs) are by kind of cycle.
With several agents on a core that loops fill to 90%, hold-ups of 22 to 39 ms were seen, and [not traced](../figures-of-0.8.0.md).

**Cause.** An exchange needs the guest's CPU for longer than such a controller ever sleeps. An empty wake-up alone takes about 50 µs in a VM, so no design reaches the aim on a shared vCPU. A round that came later would leave a jump unseen.

**Left to try.** The daemon could listen for the whole of such a guest's slack, which would end the long spins. The agent could also keep off every CPU that has a cycle, where it has a choice.

**Test.** `RescuePolicy.HoldsUpNoControllerThatSleepsInEachPeriod` is expected to fail.
