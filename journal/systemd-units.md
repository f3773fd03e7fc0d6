# Units that restart inside the ride-through

Guests ride out 400 ms, and are owed SYNCED 3 s after a hang. systemd's defaults miss both: it waits 100 ms, gives up after
five starts in 10 s, and has no watchdog.

`RestartSec=0` with no start limit fixes crashes, but would retry a bad configuration in a tight loop, and systemd 252 has no
back-off. `RestartPreventExitStatus` would leave an agent dead that merely started before its devices or met a daemon in
mid-upgrade. So `ExecStopPost` sleeps a second, only after a non-zero exit. It was seen to work when an agent was installed
before its devices were plugged in. The watchdog sends SIGKILL, since a stopped process does not act on SIGABRT.

## Measuring it

The test needs a real systemd, no root, and the same answer on 2 busy cores. In an emulated VM on the wall clock a restart took
0.7 to 1.3 s, which says more about the emulator than the unit. With `-icount shift=0` the VM's time is its instruction count, one a
nanosecond, so the figure depends on work done, not on load. From the signal to READY=1, with all the sandboxing:

| | daemon | agent |
|---|---|---|
| SIGKILL, six in a row | 208 to 222 ms | 203 to 213 ms |
| `systemctl restart` | 240 ms | 234 ms |
| SIGSTOP | 1.38 s | 1.36 s |

Both programs keep time before they report READY. No figure was taken under systemd on real hardware.

## Installing for real

The packages were once installed with dpkg in a debootstrapped Debian 12 under emulation, with libvirtd 9.0 and chrony 4.3: install, hook,
start of a domain, feed to chrony, reinstall and purge all worked, and `systemd-analyze security` gave 2.1 and 2.4. The first try, on one vCPU,
never got past installing the agent: the daemon was polling at nice -15 on the only CPU. It passed with three.

The agent stays root, with no capabilities. A user of its own would need udev to hand it devices that only their contents
identify as ours.
