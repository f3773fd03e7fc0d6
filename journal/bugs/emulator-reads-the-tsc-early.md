# In an emulated VM, one SYNCED reading in ten million lay before its bracket

**Found by** the fixer of the VMs, in the test of the upgrade from 0.4.0, on a machine with a load of 42. It was seen once.

**How it showed.** The reading was 180 ns before the moment at which the judge let the guest read, with a bound of 103 ns. Its neighbours were right.

**Wrong guess.** That the new agent had misled 0.4.0's library, which the application had loaded. But that read is a pure function of the counter and one entry, and an entry lasts for thousands of readings. One that was 280 ns off would have put most of them outside their brackets.

**Cause.** QEMU 7.2's emulator translates `LFENCE` to nothing on an x86 host, where loads are in order anyway. `RDTSC` is no load. So the host's CPU may run it while the load that gives permission to read is still missing the cache.
We showed that with no cotime: one process raises a word after reading the TSC, and another waits for the word, fences, and reads the TSC too. Each ran for 10 s, on two cores at 2.6 GHz.

| the second process | reads | before the first one's | the earliest, ns |
|---|---|---|---|
| native | 11.0 million | 0 | 80 after |
| under `qemu-x86_64` | 12.0 million | 56,154 | 420 before |
| the same, with a `PAUSE` after the wait | 12.1 million | 0 | 100 after |

A whole emulated machine runs more instructions between the load and the `RDTSC`, which would make it much rarer. That this one reading had this cause is inferred, since it has not come again.

**Fix.** The test's application runs `PAUSE` once it may read. The bracket and the bound are judged as before. The product is unchanged: hardware and KVM keep the fence, and `PAUSE` in every read would make KVM take a reading loop for a spin on a lock.

**In the agent too.** Its receive stamps had the same fault: under `qemu-x86_64`, hurried Syncs were stamped up to 86 ns before they were sent. It now runs `PAUSE` before those, [under the emulator only](../streams.md#the-emulator).

**Test.** None of its own. It is a fault of the emulator, and the table is its evidence.
