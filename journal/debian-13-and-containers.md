# Debian 13, and containers

## Debian 13

The source built there unchanged. GCC 14 gave one false warning, inside `std::optional`. The packages cannot be shared, since they depend on `libfmt9` or `libfmt10`.

The shipped chrony.conf left `CLOCK_TAI` 37 s off, because `right/UTC` has moved to tzdata-legacy. chronyd logs "failed leap second check, ignoring", and goes on.

| option | verdict |
|---|---|
| both directives in one file | lost. Debian 12's chrony is older than `leapseclist`, and chronyd stops at a directive that it does not know |
| depend on tzdata-legacy | lost. Every guest would get it, for a feed that few use |
| a file of ours in /etc/chrony/conf.d | lost. It would change a chrony that we do not feed |
| change the line as the package is built | chosen. A copy that outlives an upgrade of Debian is wrong, and the doctor warns of it |

With `leapsectz` put back, the test's guest was SYNCED but never got its offset.

The roots are made by mmdebstrap, which resolves our packages' dependencies with apt, and takes under a minute. The build costs about 1,100 CPU-seconds on a full machine with an empty cache.
We kept the product's flags and all seven packages, since a cheaper build would not be the one that users install. It runs in the idle class, after Debian 12's.

## The agent on bare metal

The unit had `ConditionVirtualization=vm`. It also runs as root with no capabilities, and so cannot enter the daemon's folder, which belongs to `cotime`.

| option | verdict |
|---|---|
| drop the condition | lost. `cotime-sim` depends on the agent's package, so it would fail once a second on every developer's computer |
| start a node's agent wherever both packages are installed | lost. An upgrade would add a guest that nobody asked for, on a path that another agent may have |
| give the unit `CAP_DAC_OVERRIDE` | lost. Every VM's agent would have it too |
| a second unit | lost. `cotime-wait`, the sleep hook and users' units all name this one |
| start if there are settings, and take the user from a drop-in | chosen. The state folder follows the unit's user, as the daemon's does |

## Rootless containers

The guide said to add the group's number, which in a user namespace names another group. The container was then an observer, and the doctor's advice, to join the group, had already been followed. Both now name `keep-groups`.

We wanted the real engine, since the mistake was in how an engine maps groups. crun refuses a machine with hybrid cgroups, as ours has. So Podman runs in the emulated Debian 13, with the CPU's hypervisor flag and QEMU's name in the firmware removed, so that systemd sees bare metal.
That VM shows membership and a bound. SYNCED is not asserted there, since both the daemon and the agent are emulated.
