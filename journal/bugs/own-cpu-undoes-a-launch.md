# A VM's own `-cpu` overrode its launch, and the host still vouched

**Found by** the tester of the packages and launches, and separately by the tester who read the sources of outside software.

**How it showed.** With `-cpu qemu64,-invtsc,tsc-frequency=2500000000` before the arguments of `cotime launch`, an emulated VM started in spite of `enforce`, at a frequency that the launch had not given. It was SYNCED on the host's word, though each pause froze its TSC.

**Cause.** `launch` vouched before any QEMU existed, and believed that `-global` adds to `-cpu`. QEMU applies the properties of `-cpu` after every `-global`, wherever they stand.

**Fix.** The launch only marks the region. The watcher vouches, and states the rate, once it has read the arguments of the process that has connected. The three settings must be there as printed, and no `-cpu`, `-global`, `-set`, `-device` or file of `-readconfig` may override one.
Vouching at the launch and withdrawing later was the other way. It lost, since QEMU does not wait for the watcher, so a watcher that is held up or killed would leave a false word. Now it leaves a guest with no bound.
The hook's own check could not be used as it is: it refuses any `-readconfig`, which Proxmox gives to every q35 machine, and it wants `invtsc` in a `-cpu` that would otherwise replace libvirt's.
Looking for KVM among QEMU's open files would be a stronger proof than `enforce`. It was not built, since no test here could run it. So one who edits the printed `enforce=on` itself, as the tests do, is still vouched for.

**Cost.** A QEMU in a PID namespace that the watcher cannot see into is no longer vouched for. Nor is one whose own `-cpu` has the same frequency in another spelling, such as `2G`.

**Test.** `test_a_qemu_that_overrides_its_launch_is_not_vouched_for` in tests/packaging/test_launch.py, with nine ways to override on two carriers, and the two tests after it.
