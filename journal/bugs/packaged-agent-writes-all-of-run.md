# The packaged agent, which is root, can write all of /run

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

In an emulated VM with systemd 252.39 and the shipped unit, `state = "/run/systemd/elsewhere"` made the agent create that folder and write its log there. `/var/elsewhere` was refused as read-only. The agent's mount table shows `/run` as `rw`. Root owns `/run/systemd/system` and `/run/udev`, so the sandbox does not keep a faulty agent from files that systemd and udev act on. Nothing of that kind was tried. The daemon has the same mounts, but is not root.

## Cause

packaging/systemd/cotime-guest.service counts on `ProtectSystem=strict`, which left `/run` writable here. The likely reason is that `ProtectKernelTunables` and its like imply `MountAPIVFS`, which covers `/run`; that was not confirmed.

## Open

The suggested fix, which is untried: add `ReadOnlyPaths=/run` to both units. The agent then cannot make a deleted `/run/cotime` again, which works today only through this hole, so it should exit in that case and let systemd make the folder.

The test is marked `packaged-agent-writes-all-of-run` in tests/packaging/test_unit_bugs.py.
