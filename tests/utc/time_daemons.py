"""Debian's ptp4l and chronyd, on a network of their own, and with no right to set the machine's clock."""

import contextlib
import itertools
import os
import subprocess

from prerequisites import require
from rig import daemon_command, run, unpack, wait_for

NAMESPACES = ("--user", "--net", "--ipc", "--mount")
QUICK = ("--logAnnounceInterval=-2", "--announceReceiptTimeout=8", "--logSyncInterval=-3",
         "--logMinDelayReqInterval=-3")


class Site:
    """A host with an empty /run, and the packaged daemon's `time_source`."""

    def __init__(self, plant):
        self.plant, self.numbers = plant, itertools.count(1)
        holder = plant.start("unshare", *NAMESPACES, "--map-root-user", "sh", "-c",
                             "ip link set lo up && mount -t tmpfs none /run && echo && exec sleep infinity",
                             stdout=subprocess.PIPE)
        require(holder.stdout.readline(), "user namespaces")
        self.inside = ("nsenter", *NAMESPACES, "--preserve-credentials", "--target", holder.pid)
        plant.on_host("provision", "press")

    def cable(self):
        near, far = (f"wire{next(self.numbers)}" for _ in range(2))
        run(*self.inside, "sh", "-c",
            f"ip link add {near} type veth peer name {far} && ip link set {near} up && ip link set {far} up")
        return near, far

    def ptp4l(self, interface, *settings, socket="/run/ptp4l", profile=None, **options):
        root = unpack("linuxptp")
        base = ("-f", root / f"usr/share/doc/linuxptp/configs/{profile}.cfg") if profile else QUICK
        return self.plant.start(*self.inside, root / "usr/sbin/ptp4l", "-S2q", "-i", interface, *base,
                                "--tx_timestamp_timeout=1000", f"--uds_address={socket}", *settings,
                                **options)

    def grandmaster(self, interface, *settings, **more):
        return self.ptp4l(interface, "--clockClass=6", "--clockIdentity=020000.fffe.000006", *settings,
                          socket="/run/grandmaster", **more)

    def chronyd(self, *directives, **options):
        root = unpack("chrony")
        return self.plant.start(*self.inside, root / "usr/sbin/chronyd", "-dx", "-u", "root", "port 0",
                                "pidfile /run/chronyd.pid", "bindcmdaddress /", *directives, **options,
                                env=os.environ | {"LD_LIBRARY_PATH": str(root / "usr/lib/x86_64-linux-gnu")})

    def daemon(self, *flags, packaged=True, **clocks):
        deputy = {"COTIME_SOURCE_DEPUTY": "/run/cotime-source"} if packaged else {}
        return self.plant.start(*self.inside, *daemon_command(self.plant.regions, self.plant.folder / "host"),
                                *flags, env=os.environ | deputy | clocks | {"COTIME_TIME_SOURCE": "auto"})

    def source(self):
        with contextlib.suppress(AssertionError):  # The daemon has yet to start.
            return self.plant.on_host("status").get("host_clock", {}).get("source", {})
        return {}

    def wait_for(self, state):
        return wait_for(lambda: (source := self.source()).get("state") == state and source, 40, state)
