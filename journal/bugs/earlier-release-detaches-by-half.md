# After going back to 0.4.0, `detach` leaves arguments behind and shrinks `<maxMemory>`

Found by the tester of the operator's tools, on the programs that ask QEMU for the device's room.

## How it showed

A VM was attached, and then detached by 0.4.0, as on a host that has gone back or has not been upgraded yet. That exited 0, but left `-m slots=0,maxmem=` and `-global virtio-mem.memaddr=1`, and took 32 MiB off the user's own `<maxMemory>`. No DIMM could be plugged into the detached VM ("invalid slot number 0"). A VM that 0.4.0 had attached came back as it was, whichever release detached it.

## Cause

0.4.0 knows only the device's arguments, and takes any pmem attachment to have enlarged `<maxMemory>`. The manual's way back has no step for attached VMs.

## Open

0.4.0 cannot be changed. The suggested fix, which is untried: have the way back detach each VM before the packages are changed, and attach it again afterwards. Both can be done while it runs. Record it as a cost of the new attachment. A later `detach` by this release does remove the arguments.

There is no test, since it needs the programs of 0.4.0.
