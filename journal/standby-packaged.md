# The standby in the packages

## The problem

A standby helps only if it runs by default, and if nothing that an operator or an upgrade does stops both processes at once. It also cannot replace itself while the daemon is away, since a new standby knows no guest.

## How it is started

| way | |
|---|---|
| `Wants=` in the daemon's unit | It could not be turned off but by masking |
| `WantedBy=multi-user.target` | A host whose operator has disabled the daemon would get a standby from the upgrade |
| **`WantedBy=cotime-host.service`** | Chosen. It starts with the daemon, is disabled in the usual way, and has no order or tie to it. Lintian finds that unusual, and is overridden |

Neither unit owns the regions' folder. It is made by tmpfiles, as before, so it outlives both.
The two sandboxes are the same lines in two files. A shared drop-in would have hidden them from whoever reads either unit, so a test compares them instead.

## Upgrades

debhelper's snippet restarts all of a package's units in one command, which would leave guests with neither process. So `postinst` does it.

| order | if the new release does not run |
|---|---|
| The standby first | The old daemon serves on. But a daemon can fail where a standby does not, as on its metrics' port. A new standby that could not understand the old daemon would then know no guest |
| **The daemon first** | Chosen. The old standby, which has all that it needs, serves on. It is restarted only once the new daemon has kept running |

`READY=1` alone does not show that a daemon works, since it may hang or crash at once. `postinst` waits for 2 s, which is longer than the watchdog allows a hang, and checks that the same launch still runs.
We did not ask `cotime status`, which would have to be told the regions' folder of a host that has moved it.

0.7.0 has no standby, and cannot brief one, so nothing can cover the first restart. The new standby is started first all the same. It is the same program with the same settings, so its refusal predicts the daemon's, and the old daemon is then left running.
A fault that only the new daemon has still costs an outage in that one upgrade.

A failure does not fail the installation. dpkg would leave the package half configured, and each later `apt` command would try the restart again.

## The way back

No script of this release runs after 0.7.0's files are in place, and those of 0.7.0 know of no standby. So `prerm` stops it and removes its link when the coming version is below 0.8.0.

## The test

One boot covers the installation, the way back, both failures, a suspend beside a lone standby, the order of the restarts, removal and purge. With real time it took 224 s, since the agent spun beside dpkg on one emulated vCPU, and any stall of a second would have tripped a watchdog. With time counted in instructions it takes 127 s.
