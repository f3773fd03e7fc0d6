# After going back to 0.4.0, `detach` leaves arguments behind and shrinks `<maxMemory>`

Found by the tester of the operator's tools, on the programs that ask QEMU for the device's room.

## How it showed

A VM was attached, and then detached by 0.4.0, as on a host that has gone back or has not been upgraded yet. That exited 0, but left `-m slots=0,maxmem=` and `-global virtio-mem.memaddr=1`, and took 32 MiB off the user's own `<maxMemory>`. No DIMM could be plugged into the detached VM ("invalid slot number 0"). A VM that 0.4.0 had attached came back as it was, whichever release detached it.

## Cause

0.4.0 knows only the device's arguments, and takes any pmem attachment to have enlarged `<maxMemory>`. The manual's way back has no step for attached VMs.

## Fixed: the arguments

We first held that no fix was possible. But 0.4.0's `detach` removes whatever the XPaths under `added` in the metadata select. `attach` now lists the four arguments there.

## `<maxMemory>`

0.4.0 takes 32 MiB off it whenever it sees the pmem device and the metadata.

| option | outcome |
|---|---|
| Hide the device or the metadata from it | Its hook reads them by the same functions, so the VM would get no region on a host that has gone back |
| Add 32 MiB at `attach`, as 0.4.0 did | That rewrites a line of the user's, [which was a bug](attach-drops-later-edits.md), and does nothing for a `<maxMemory>` that comes or changes later |

The VM still starts, unless that leaves `<maxMemory>` below its memory. The changelog and the manual's way back detach such a VM first.

## Closed

The way back now leads only to 0.5.0, whose `detach` knows the arguments and leaves `<maxMemory>` alone. So `attach` no longer lists the arguments. 0.4.0's own `detach` is as it was.

The tests are `test_and_leaves_nothing_of_it_behind` and `test_and_leaves_the_users_own_room_as_it_was`, in tests/packaging/test_release_upgrade.py.
