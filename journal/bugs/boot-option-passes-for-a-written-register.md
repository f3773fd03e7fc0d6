# The taint from `clearcpuid=` passed for a write to the TSC

**Found by** a search of other projects' bug reports, and then shown with Debian's kernel under emulation.

**How it showed.** A guest booted with `clearcpuid=umip` had no bound once `msr` was loaded, even with `allow_writes=off`. The doctor said that a program had written a register.

**Cause.** The taint "S" is one bit. In Linux 6.1 for x86-64 it is set by a write through /dev/cpu/N/msr, by `clearcpuid=`, and by a late load of microcode, which is a host's affair.

**Fix.** If the command line has such an option, the taint says nothing, and what counts is whether the kernel has allowed writes. The agent reads `allow_writes`. The udev rule leaves a note in /run if writes are allowed
when the module is loaded or when a writer closes the device, so that turning them off again hides nothing. If they were allowed, nobody can tell whether one came: the guest has no bound, and the doctor names both causes and the cure.

| option | why not |
|---|---|
| Ignore the taint after `clearcpuid=` | A real write would then go unseen for good |
| Ignore it whenever `allow_writes` is off | Root can allow a write, make it and refuse the next between two looks. With no such option the taint still shows that, so we keep it |
| The kernel's log | It names the register, but at most once in 30 s, and not at all with `allow_writes=on` |

With the option, a write stays unseen if root turns writes off again before udev or the agent has looked. That is part of [what is seen only afterwards](moved-tsc-is-seen-only-afterwards.md).

**Tests.** `Tainted` in tests/common/platform/cpu_history_test.cpp, and `test_a_taint_from_the_boot_costs_the_bound_only_once_writes_are_allowed` in tests/packaging/test_vcpus.py.
