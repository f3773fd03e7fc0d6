# An agent that was held up writes into another program's device

**Found by** a chance failure of `test_only_cotimes_own_devices_are_written_or_believed`, and then shown on 0.6.0 by the tester of the roll-out.

**How it showed.** The agent was stopped within a round. Cotime's ivshmem devices were unplugged, and two others of the same sizes were plugged in. When the agent went on, 64 or 65 bytes of a newcomer changed, in 3 of 9 such stops.
[Longer rounds](../longer-rounds.md) had made that the rule, and their revert only hid it.

**Cause.** Linux leaves a mapping of a PCI device in place when the device goes, and gives its address to the next. The agent looked at the headers once a round, and that look says nothing once the thread has been held up.

**Fix.** A thread that writes to a region holds an `UnplugGuard`. That runs a timer with a period of 1 ms, whose signal goes to this thread. After any longer hold-up the signal is pending, so its handler runs before the thread's next instruction.
The handler checks each of the process's writable mappings of a device, and puts private zeros over those whose device has gone. The interrupted store then lands in the zeros. No store had to change, and none comes later after its timestamp.

A device has gone if its first word has changed, and its file in sysfs is no longer the same. The word alone would let a neighbour that scribbles on the ring take the mapping away. The file alone would cost a system call at each look.

| other option, on paper | why not |
|---|---|
| Look before each store | A hold-up between the two still writes. And the device is uncached, so a load after the timestamp would be hidden delay |
| Make each store the end of a restartable sequence, as `DeadlineStore` does | It is exact, but frames, reports, mailboxes and markers would each need a second way to be written |
| End the agent from the handler | Its successor finds no device and refuses to start, so `cotime status` and the event log stop too |
| One guard around the main thread's whole turn | A signal fails `fallocate` on tmpfs, and so the making of a new page |

The fix rests on one figure: the guest's kernel takes over 1 ms to eject a device and then find and place another. [An earlier entry](../vm-devices.md#a-device-that-is-unplugged) said that user space could not close this gap. It had thought only of checks that the thread makes by itself.

**Where else.** The same stale look stood before every other store to the region: the bequest, the claim, the marker for lost files, the note of failed assumptions, the calibration's mailbox, the guest's own marker in the agent and in the sleep hook, and the takeover of a consent. Each has a guard now.
Applications map the region read-only. QEMU cannot unplug the pmem device.

**Tests.** `Unplugging.ARoundThatIsHeldUpWritesNothingIntoTheNewcomers`, in tests/agent/unplug_test.cpp, swaps the devices at six steps of a round on each path.

**Cost.** Only with ivshmem: four system calls for each guard, and a signal for each millisecond that a round lasts.
