# After going back to 0.4.0, `detach` leaves arguments behind and shrinks `<maxMemory>`

Found by the tester of the operator's tools, on the programs that ask QEMU for the device's room.

## How it showed

A VM was attached, and then detached by 0.4.0, as on a host that has gone back or has not been upgraded yet. That exited 0, but left `-m slots=0,maxmem=` and `-global virtio-mem.memaddr=1`, and took 32 MiB off the user's own `<maxMemory>`. No DIMM could be plugged into the detached VM ("invalid slot number 0"). A VM that 0.4.0 had attached came back as it was, whichever release detached it.

## Cause

0.4.0 knows only the device's arguments, and takes any pmem attachment to have enlarged `<maxMemory>`. The manual's way back has no step for attached VMs.

## Open

No fix is possible while 0.4.0 stays as it is. It removes one pair of arguments for the device and one for its memory, and the room needs two more pairs. Its own way of making room is what [kept VMs from being resized](attached-vm-cannot-be-resized.md) and [got them ended](plugged-memory-ends-an-attached-vm.md), which is worse. The VM still starts, and a later `detach` by this release removes the arguments. The manual's way back now detaches each VM first, and attaches it again afterwards.

The test is marked `earlier-release-detaches-by-half` in tests/packaging/test_release_upgrade.py.
