# Unloading the module `msr` hides a write to a CPU register

**Found by** the tester of virtual machines.

**How it showed.** After a write through /dev/cpu/0/msr, `rmmod msr` and a restart of the agent made the guest SYNCED again with no reboot.

**Cause.** The kernel's taint has other causes, so it counted only while /sys/module/msr existed. The finding itself was kept only in the agent's memory.

**Fix.** A udev rule leaves a file in /run when the module is loaded, and the taint counts from then on. Such writes are now also [refused by default](moved-tsc-is-seen-only-afterwards.md).

**Test.** `AWrittenRegisterIsKnownAfterItsModuleIsGone`, in tests/common/platform/cpu_history_test.cpp, and the end of the first test in tests/packaging/test_vcpus.py.
