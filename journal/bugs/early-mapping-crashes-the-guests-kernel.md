# The agent crashed its guest's kernel by mapping /dev/dax a moment too early

**Found by** a new test in an emulated VM, which hung in one boot of about five.

**How it showed.** The kernel logged a null pointer in `check_vma`, called from the agent's `mmap`, while the module `dax_pmem` was still starting. That agent stayed for good.
The udev rule that looks for agents then hung as well, and with it `udevadm settle`. Our first guess was the test's own `clearcpuid=`.

**Cause.** It is a race in Linux 6.1. `dev_dax_probe` adds the character device, and only afterwards marks it alive. `dax_open` in between succeeds, and keeps a null pointer, which `dax_mmap` follows.
The agent tries the device every 50 ms during a boot, so it can land there if the probe is preempted.

**Fix.** The probe runs under the device's lock. So the agent opens the device once, which shows that the probe has got that far. It then writes the device's `power/control` back as it is, which waits for that lock. It maps a second descriptor.

| option | why not |
|---|---|
| Wait for the device's `driver` link | The kernel makes it before the probe |
| Read the device's `size` | That takes the lock in 6.1, and another lock in later kernels |
| Sleep after the first open | No time is long enough for a preempted probe |

**Not shown.** We could not make it happen again. A program that spun on `open` beside 100 binds and 210 loads of the module, on one vCPU and on two, never hit the gap, with the wait or without.
So the cause and the fix rest on the trace and the kernel's source, in which we found no other way to that null pointer during a boot.

**Test.** `ADaxDeviceIsOpenedAfreshOnceItsLockHasBeenTaken`, in tests/agent/devices_test.cpp, checks the order of the three steps.
