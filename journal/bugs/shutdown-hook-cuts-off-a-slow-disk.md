# The guest's shutdown hook cuts the power while a user's disk is being flushed

**Found by** the tester of the VMs, by reading. It came with [the fix for a suspend](real-time-guest-hangs-after-a-suspend.md), and was never released.

**How it showed.** A stock guest had a virtio-pmem disk of its own, whose flush the host held up. At `systemctl poweroff` QEMU ended with that flush unanswered. Nothing had been restored or suspended.

**Cause.** The hook flushed every virtio-pmem disk, and took 3 s of silence from any of them for a dead queue. When it did act, it flushed no disk of another kind, and nor did 0.4.0's.

**Fix.** A device counts as dead only if its virtio status reads as 0, which a restore causes and a slow host cannot, or if it is cotime's own and is silent for 3 s. cotime's own has the host's description, or is 32 MiB of zeros.
With no dead device the hook does nothing. Otherwise it first flushes every other disk, with no limit. If systemd ends the hook meanwhile, the kernel goes on as it would without cotime.

| option | outcome |
|---|---|
| Delete the hook | Every restored or suspended real-time guest would hang at each reboot, which 0.4.0's did not after a restore. The hook's own test hangs so without it |
| Go by the status alone | After a suspend Linux sets the status again, but not the queue |
| Leave a `kexec` alone | It shuts the devices down as a reboot does, and so would hang. It still becomes a reboot, as systemd makes it when a `kexec` fails, but only beside a dead device |

**Tests.** Both of tests/packaging/test_other_devices.py.
