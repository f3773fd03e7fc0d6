# `attach` with ivshmem renames a guest's network card

**Found by** the tester of the roll-out.

**How it showed.** A q35 VM's file gave its devices no PCI addresses. After `attach --carrier ivshmem`, its card was enp3s0 in place of enp1s0.

**Cause.** libvirt added a root port and a bridge for the two devices, ahead of the user's.

**Fix.** Where libvirt's choice could move a device, ours get free slots of the root bus, from the top down. That needs no controller.
Doing so always would be one rule fewer, but q35 cannot unplug a device from that bus. A bridge of our own with a high number would draw the user's unplaced PCI devices onto it.

A VM that has the devices already keeps them as they are, or attaching it again would rename the card back. If the root bus is full, libvirt still chooses.

**Where else.** By reading, a definition with every address fixed is hit too if it has a spare root port before a used one: the bridge goes there, and the firmware numbers all later buses anew. That case gets the root bus as well. The pmem device always had it.

**Test.** `Attachment.PutsIvshmemOnTheRootBusIfLibvirtWouldMoveOtherDevices`.

**Cost.** In those two cases a q35 VM's ivshmem devices cannot be unplugged.
