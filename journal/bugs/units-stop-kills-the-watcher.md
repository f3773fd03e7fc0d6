# Stopping QEMU's unit left its VM on the host as a broken guest

**Found by** the tester of the packages and launches.

**How it showed.** After `systemctl stop` of a unit that ran the guide's command, the region stayed, and the doctor said BROKEN.

**Cause.** systemd signals every process of the unit, and the watcher died before QEMU did.

**Fix.** Before a QEMU has come, SIGTERM or SIGINT ends the launch in good order. Afterwards the watcher heeds neither, nor SIGHUP, and ends with QEMU.

**Cost.** A unit that has started a launch, but does not hold its QEMU, now waits out its time limit when it is stopped, and then kills the watcher. By reading, Proxmox's `pvedaemon` is such a unit. A scope of the watcher's own would mend that, and was not tried.

**Test.** `test_the_stop_of_qemus_unit_ends_the_launch` and the next, in tests/packaging/test_launch.py.
