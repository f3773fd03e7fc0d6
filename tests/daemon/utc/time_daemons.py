"""Debian's ptp4l and chronyd, on a network of their own, and with no right to set the machine's clock."""

import contextlib
import itertools
import json
import os
import socket
import struct
import subprocess
import sys
import time

from prerequisites import require
from rig import LIBRARIES, PREFIX, daemon_command, run, unpack, wait_for

NAMESPACES = ("--user", "--net", "--ipc", "--mount")
QUICK = ("--logAnnounceInterval=-2", "--announceReceiptTimeout=8", "--logSyncInterval=-3",
         "--logMinDelayReqInterval=-3")


# Each release of linuxptp, as scripts/unpack names it.
LINUXPTP = {3: ("linuxptp",), 4: ("--release", "trixie", "linuxptp")}
# The site's root then obeys the modes of files, as the packaged daemon must.
WITHOUT_PRIVILEGES = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
ON_A_SOCKET = """
import os, socket, sys
line = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
line.bind(sys.argv[1])
os.dup2(line.fileno(), 0)
os.execv(sys.argv[2], sys.argv[2:])
"""


def send_sample(path, ahead_s):
    seconds, micros = divmod(time.time_ns() // 1000, 10**6)
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as line:
        line.sendto(struct.pack("qqd4i", seconds, micros, -ahead_s, 0, 0, 0, 0x534F434B), str(path))


class Site:
    """A host with an empty /run, and the packaged daemon's `time_source`."""

    def __init__(self, plant, linuxptp=3):
        self.plant, self.numbers, self.linuxptp = plant, itertools.count(1), LINUXPTP[linuxptp]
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

    def ptp4l(self, interface, *settings, socket="/run/ptp4l", profile=None, linuxptp=None, **options):
        root = unpack(*(linuxptp or self.linuxptp))
        base = ("-f", root / f"usr/share/doc/linuxptp/configs/{profile}.cfg") if profile else QUICK
        return self.plant.start(*self.inside, root / "usr/sbin/ptp4l", "-S2q", "-i", interface, *base,
                                "--tx_timestamp_timeout=1000", f"--uds_address={socket}", *settings,
                                **options)

    def grandmaster(self, interface, *settings, **more):
        """It is of linuxptp 3, since one of 4 would take the host's read-only socket."""
        return self.ptp4l(interface, "--clockClass=6", "--clockIdentity=020000.fffe.000006", *settings,
                          socket=f"/run/grandmaster-{interface}", linuxptp=LINUXPTP[3], **more)

    def timemaster(self, interfaces, *chrony_directives):
        """Each interface is a domain of its own. Its programs share a PID namespace, and so end with it."""
        linuxptp, chrony = unpack(*self.linuxptp), unpack("chrony")
        file = self.plant.folder / "timemaster.conf"
        domains = [line for number, interface in enumerate(interfaces) for line in (
            f"[ptp_domain {number}]", f"interfaces {interface}", "ntp_poll -1", "phc2sys_poll -3",
            "delay 0.1")]
        file.write_text("\n".join([
            *domains, "[chrony.conf]", "port 0", "pidfile /run/timemaster/chronyd.pid", *chrony_directives,
            "[ptp4l.conf]", "network_transport L2", "tx_timestamp_timeout 1000",
            *(setting[2:].replace("=", " ") for setting in QUICK),
            "[chronyd]", f"path {chrony}/usr/sbin/chronyd", "options -x -u root",
            "[ptp4l]", f"path {linuxptp}/usr/sbin/ptp4l", "options -q", ""]))
        return self.plant.start(*self.inside, "unshare", "--pid", "--kill-child",
                                linuxptp / "usr/sbin/timemaster", "-qm", "-f", file,
                                env=os.environ | {"LD_LIBRARY_PATH": str(chrony / LIBRARIES)})

    def deputy(self, path):
        """The test plays systemd's part."""
        return self.plant.start(*self.inside, sys.executable, "-c", ON_A_SOCKET, path,
                                PREFIX / "bin/cotime-host", "--source-deputy",
                                env=os.environ | {"COTIME_TIME_SOURCE": "auto"})

    def chronyd(self, *directives, socket="/", **options):
        root = unpack("chrony")
        return self.plant.start(*self.inside, root / "usr/sbin/chronyd", "-dx", "-u", "root", "port 0",
                                "pidfile /run/chronyd.pid", f"bindcmdaddress {socket}", *directives,
                                **options,
                                env=os.environ | {"LD_LIBRARY_PATH": str(root / LIBRARIES)})

    def steered_clock(self, name="host", ahead_s=0.2):
        """The environment of a program that has this system clock in place of the machine's."""
        if not (file := self.plant.folder / f"{name}.system-clock").exists():
            ahead = time.time_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + round(ahead_s * 1e9)
            file.write_bytes(struct.pack("q", ahead).ljust(4096, b"\0"))
        return {"LD_PRELOAD": str(PREFIX / "tests/steered-clock.so"), "STEERED_CLOCK": str(file)}

    def steering_chronyd(self, file, settings, **clock):
        root = unpack("chrony")
        file.write_text(f"{settings}\npidfile /run/{file.name}.pid\nbindcmdaddress /\n")
        return self.plant.start(*self.inside, "env", f"LD_LIBRARY_PATH={root / LIBRARIES}",
                                *map("=".join, self.steered_clock(**clock).items()),
                                root / "usr/sbin/chronyd", "-d", "-u", "root", "-f", file)

    def daemon(self, *flags, packaged=True, privileged=True, **clocks):
        deputy = {"COTIME_SOURCE_DEPUTY": "/run/cotime-source"} if packaged else {}
        return self.plant.start(*self.inside, *(() if privileged else WITHOUT_PRIVILEGES),
                                *daemon_command(self.plant.regions, self.plant.folder / "host"), *flags,
                                env=os.environ | deputy | clocks | {"COTIME_TIME_SOURCE": "auto"})

    def host_clock(self):
        with contextlib.suppress(AssertionError):  # The daemon has yet to start.
            return self.plant.on_host("status").get("host_clock", {})
        return {}

    def source(self):
        return self.host_clock().get("source", {})

    def wait_for_grandmaster(self, identity="020000.fffe.000006"):
        def named():
            clock = self.host_clock()
            return clock.get("quality", {}).get("grandmaster") == identity and clock

        return wait_for(named, 40, identity)

    def doctors_word(self):
        result = subprocess.run([PREFIX / "bin/cotime", "doctor", "--json", "--regions", self.plant.regions],
                                capture_output=True, check=False)
        return next(link for link in json.loads(result.stdout)["links"] if link["link"] == "utc")

    def wait_for(self, state):
        return wait_for(lambda: (source := self.source()).get("state") == state and source, 40, state)
