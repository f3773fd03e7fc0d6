# A real-time guest that has been restored hangs at power-off

**Found by** the manual's list of limits.

**How it showed.** After a restore or a migration, the guest ended its programs and then stood still. `reboot -f` did the same.

**Cause.** Linux flushes the pmem disk as it shuts its devices down, and waits for the answer with no limit. QEMU has not saved the device's queue.

**Fixed in part.** When that flush goes unanswered, the last step of systemd's shutdown now runs `power-off`, which writes ACPI's control register itself. A shell cannot: /dev/port writes single bytes, and the register has two.
A program that cuts the power must be harmless anywhere else. It takes no address from its caller, but reads ACPI's table. It acts only if the host bridge is QEMU's, it is in no container, and process 1 is `systemd-shutdown`. The reset for a reboot has the same guards.

Two cases remain. Lockdown forbids port I/O, and a VM with no ACPI has no such register. `reboot -f` and `poweroff -f` go straight to the kernel, so none of cotime's code runs.
Both need the queue to live or the flush to fail, and [real-time-kernels.md](../real-time-kernels.md) lists the ways that were weighed. Removing the device and finding it again, which revives it at boot, does not help here: the removal sends the same flush. The cure belongs in QEMU.

A second attempt ran these on Linux 6.1, after a restore but for the last.

| option | outcome |
|---|---|
| Declare the disk's cache write-through, and that of its DAX device | `poweroff -f` still hangs. The driver's shutdown flushes whatever those say |
| Reset the PCI function, or disable and enable it, so that Linux writes its registers again | The device has no reset, and cannot be disabled while it has a driver |
| SysRq's `o` | It hangs too. Only `b` skips the devices |
| Unbind the disk's driver just after the mount, while the queue lives | Nothing is left to flush, but the region can no longer be mapped, and the guest has no clock |

A third attempt read Linux 6.1 and QEMU's device for a way to make the flush fail. It cured [the mount](restore-during-the-mount-hangs.md), but not this. None of these was run.

| option | why not |
|---|---|
| A broken queue, which fails at once and stays so through a restore | Linux breaks one if the device answers wrongly or has left the bus, and when it shuts the virtio device down. That comes after the disk, which is its child |
| Legacy virtio, whose unmapped ports would read as all ones, and so as NEEDS_RESET | Linux's legacy driver does not take this device's number |
| An NFIT table from inside the guest | Debian's kernel has no ACPI configfs, and lockdown forbids tables in an initrd |
| `memmap=` with the device's address | The address moves with the VM's memory, and a stale one would claim RAM |
| A second shutdown beside the stuck one | The first holds the locks of the disk's parent and of `reboot` |

Since the mount no longer revives the queue, this also hits a guest that was restored or suspended before the package was installed.

**Test.** `test_a_real_time_guest_gets_a_clock_after_a_restore_and_switches_off_after_another`, in tests/packaging/test_dead_device.py. The two open cases are marked `restored-real-time-guest-hangs-at-its-end` in tests/packaging/test_real_time_limits.py.
