# An NVDIMM as the carrier

## The problem

Red Hat's QEMU has neither virtio-pmem nor ivshmem, but it has NVDIMMs. A guest takes one for the same kind of pmem device, and the unchanged agent was SYNCED on it.
But QEMU registers an NVDIMM's memory for migration. In a trial, a marker that had been raised before the state arrived was lost.

It is worse than a lost marker. The loaded region is a whole and plausible one: the marker that the guest has already seen, the old host's time, its
translations, and a launch that vouches. A guest that resumes on it is SYNCED and wrong, and the new daemon mends it only at its next tick, or never if it is down.

## Options

| option | why not, or why |
|---|---|
| Mark again in libvirt's `started` hook | Our first guess. As we know libvirt, that comes after the load for a restore, but before the state arrives for a migration, and no hook follows. Nor does it cover `launch`, or a `loadvm` |
| Forbid saving and migration | Sound, but a plant could not drain a host. And the one blocker at hand, `invtsc` with no frequency, exists only under KVM, where no test can go |
| Never vouch for an NVDIMM | The guest would have no bound |
| Listen for QEMU's event that the migration has completed | Nobody waits for the listener |
| The migration capability `x-ignore-shared` | It must be set on both sides for each move. It skips all shared memory, also a guest's own on huge pages |
| **QEMU's `dbus-vmstate` object** | Chosen. QEMU calls a helper as it loads that object's state, which follows all memory, and waits for the answer. With `id-list`, a save or a load fails if the helper is missing |

So one mechanism covers a restore, a revert, a migration and a `loadvm`, under libvirt, `launch` and `provision`. Whatever goes wrong with it, the load fails.
The spec files of Enterprise Linux 9 and 10 build QEMU with GIO, which that object needs. Those of version 8 do not.

QEMU expects a message bus. A `dbus-daemon` for each VM would be one more process and one more package, so the watcher answers the bus's few calls itself, through sd-bus.
We missed two at first: GLib asks the bus to start the bus, and who owns its name.

## Renewing the region

The watcher wipes the region, and then runs the code by which a launch marks and vouches. The guest thus finds what it finds on virtio-pmem: a fresh region.
Keeping a list of what to mend would go stale with the next field. Taking the region from the daemon and giving it back would count as a lost region in an audit.

The daemon serves the region throughout, as it would one that a guest scribbles on. Two things follow.

- The header and the signal's pattern are never cleared. The daemon would note that as damage, which ends the guest's clock page.
- A daemon that has just read the loaded timescale can pair it with its own time, and store that date after the wipe. So the watcher waits for the daemon's next announcement, and clears that date again. This costs up to one tick, 250 ms, of downtime.

Between the load and the wipe, the new host can show the report that the guest wrote on the old one, but its event log [passes over it](bugs/failed-load-is-logged-as-a-dropout.md). A consent that `cotime new-epoch` left for this launch is lost with the load, and must be given again.

The hook lets a pmem VM start on a blank device when it has no region. An NVDIMM cannot: a revert, which the hook cannot tell from a start, would fill the blank with a region that vouches. So that start is refused.

We expect post-copy migration to fail, since the host touches pages that QEMU means to fetch later. It was not run.

## Real-time kernels

We expected the ext4 trick of [the pmem carrier](pmem-carrier.md) to carry over. It failed with "DAX unsupported by block device": Linux keeps page records for a plain virtio-pmem disk, but for an NVDIMM only if its second page describes a disk.
Linux can write such a description itself, but as we read it the disk then begins 2 MiB in, where the region is, with no room for a file system. So the host leaves a spare description in the file's last page, with the disk 8 KiB in, and `mount-region` copies it into place.

## What was run

Under emulation, with every reading compared with the host's clock: a boot, two restores of one file, a live migration, and a `loadvm` with and without the daemon. None was wrong or out of order, and the guest was SYNCED again after 0.1 to 0.45 s.

With the renewal taken out, the first reading after a migration was SYNCED, with a bound of 379 ns, and a day wrong. In two other runs no reading was wrong, since the new daemon's published time came first.
So the tests also load state while the daemon is down.
