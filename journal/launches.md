# A region for each launch

## The problem

0.2.0 named the region in the VM's definition and kept it until someone removed it. Under real libvirt that went wrong in six ways.
A clone ran on its original's region, and the host showed one SYNCED guest while the original was in HOLDOVER. A rename lost the link,
a mistyped name made a new region, and an undefined VM left a row that failed the doctor for ever. `--remove` worked under a running VM.
And nothing marked a restore.

All but the last are one fault: a second record of which VMs exist, beside libvirt's, with nothing to keep the two in step.

## Options

| option | why not, or why |
|---|---|
| A register of attached VMs, by UUID | libvirt has no hook for define, undefine or rename, so it goes stale in the same ways |
| Put the owner's UUID in the region, and refuse or blank a clone | Safe, but a clone would need a person, and a cold start must not be refused |
| Have the hook rewrite the clone's device | libvirt takes XML back from a hook only at a restore or migration |
| **Keep nothing: make the region at `prepare`, delete it at `release`** | Chosen. The only lasting record is the VM's own definition |

The name in the definition is then just the way for one QEMU to find one file. The hook links it to the new region and deletes it once
QEMU has started. Clones that start at once would race for that name, so it is locked from `prepare` to `started`. Four clones started
together each get their own region in the test. Deleting the name has a second use: the AppArmor rule has to allow every such name, and
now there is none to open while VMs merely run.

A fresh region also makes the marker simple. There is no old state to meet, and the marker is random, so a second restore of one saved
file differs from the first. The hook waits for the daemon to serve the region before it marks, so that the marker carries the host's time.

The price is that a VM that is off has no row in the regions. `cotime vms` asks libvirt for those.

## Refusing a restore, but never a cold start

`prepare` is not told which it is. A restore and a migration have an earlier hook of their own, but a snapshot revert has none, so no
rule that sorts launches could be safe. Instead a `prepare` that fails leaves the VM a blank device, and zeros are never a valid
notice, so even a reverted guest has no bound. The blank is on disk, because the likeliest failure is a full /dev/shm, where QEMU would die
of its first touch. The `restore` and `migrate` hooks rehearse on a scratch file and refuse if that fails. They cannot do the real work, since
libvirt calls them before it checks that the VM is not running already.

The first version refused a restore by failing the `restore` step. Trying libvirt 11.3 showed that this loses data: `virsh start` then
printed "started", left the VM off, and deleted its managed save. libvirt 9.0 does not. A failure at `prepare` is handled properly by both, so
the refusal has to travel from one step to the next.

| option | why not, or why |
|---|---|
| Never refuse, and restore with a blank device | Safe for the clock, but a guest that was SYNCED comes back with no bound, and nobody asked for that |
| A note in a file, which `prepare` reads | libvirt may give up between the two steps. The note would then refuse a later cold start |
| **A title in the XML that the `restore` step returns** | Chosen. It lives exactly as long as that launch, and the shell script can write it when the tool itself is broken |

## What the hook vouches for

Under KVM the TSC changes only with a new QEMU or inside the guest, so a marked launch is enough. Under emulation `stop` freezes it and no hook
runs, so an emulated VM gets its mark and its consent, and no vouching. The pass of `cotime qualify` is kept for the host and not for each VM:
it is about the hypervisor and the processor, and a pass for each would mean pausing every production VM once.

No test can start a KVM guest, and at first they all set `pauses_are_marked`, so the default path had never run in a VM. Now a wrapper tells the hook
that the VM is KVM's. That is sound in those tests, where a stopped VM goes on only in a new QEMU.

In one run of 30 restores, 10 reverts and 10 live migrations between two hosts, one of them with a pass, none of 81 million readings was wrong or
out of order. The guest was SYNCED again after 0.20 to 0.41 s, measured in steps of 50 ms. As a check on the judge, a test leaves one stop unmarked and expects wrong readings.

## What the hook does in odd cases

| when | then |
|---|---|
| a VM is cloned | The clone gets a region of its own, although its definition names the same device |
| it is renamed | Its region has the new name from its next start. If a region cannot have that name, the name is adapted, and the start of the VM's UUID is added. If another VM has that name too, the whole UUID is added |
| it is shut off or undefined, or the host reboots | It has no region. `cotime vms` lists every attached VM, running or not |
| libvirtd dies before QEMU has started | The next launch of any VM deletes the region that was left, and frees its name |
| it starts before the daemon has made its folder | The hook makes the folder for the daemon's user: the owner of `/var/lib/cotime-host`, or else `cotime` |
| its QEMU runs as a user of its own | The hook lets that user, and no other, open the region |

The hook does not vouch if the VM's own arguments to QEMU undo what `attach` adds.

## What root does not trust

Root runs `mark`, `provision` and the hooks in a folder that belongs to the daemon's user, and beside other users' files in `/dev/shm`. These programs:

- follow no link in the folder, and give the files that they make there to its owner. They hold the folder open meanwhile, so it cannot be swapped for a link;
- keep a file that has a name for QEMU in `/dev/shm` as root's, since its owner could replace that name. The folder's owner reaches it by its access control list;
- take a file that another process maps for an earlier region only if its owner, its file system and its contents fit, and never by its name alone;
- move aside whatever another user has put at the name by which QEMU opens a region;
- give other users' processes 1 s in the search for earlier regions, which comes after the present ones are marked. If that is too little, they name the user and exit 1. A VM that libvirt has launched, and that is marked by name, needs no such search;
- take turns by a file in `/run` that only root can open, and give up on it after about 2 s. The folder's owner takes turns by `turn.lock` in the folder. Root holds that too if it is free, but never waits for it.

A reader's lock on `daemon.lock` or on a region keeps no program from starting. The owner then locks a private file beside it, `.owner-INODE`.
