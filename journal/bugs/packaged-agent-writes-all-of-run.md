# The packaged agent, which is root, can write all of /run

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

In an emulated VM with systemd 252.39 and the shipped unit, `state = "/run/systemd/elsewhere"` made the agent create that folder and write its log there. `/var/elsewhere` was refused as read-only. The agent's mount table shows `/run` as `rw`. Root owns `/run/systemd/system` and `/run/udev`, so the sandbox does not keep a faulty agent from files that systemd and udev act on. Nothing of that kind was tried. The daemon has the same mounts, but is not root.

## Cause

packaging/systemd/cotime-guest.service counts on `ProtectSystem=strict`, which left `/run` writable here. The likely reason is that `ProtectKernelTunables` and its like imply `MountAPIVFS`, which covers `/run`; that was not confirmed.

## Fix

The agent's unit has `ReadOnlyPaths=/run`. If `/run/cotime` itself is deleted or replaced, the agent exits with 0, and systemd makes the folder and starts it again. That costs a restart in which the evidence on the lost page is lost too, where the running agent used to keep it. Files inside the folder are mended as before.

Making the folder a mount point, so that it cannot be deleted, was turned down: the mount would spread into applications' read-only views of the folder. The daemon's unit is unchanged, since it is not root, and may have been given a folder of regions under /run.

## Tests

`test_the_agent_cannot_write_outside_its_own_folders`, in tests/packaging/test_unit_bugs.py.
