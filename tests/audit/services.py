"""Stand-ins for what an installed cotime talks to: systemd's notify socket, and chronyd's command port."""

import socket
import struct
import threading
from collections import defaultdict
from contextlib import suppress

from programs import now_ns

UNKNOWN, FOLLOWING, LOST, SILENT = range(4)
SPELL_NS = 6 * 10**9
STRATUM, OFFSET_NS = 3, 1_953_125  # 2^-9 s.


class Service:
    def __init__(self, family, address):
        self.socket, self.open = socket.socket(family, socket.SOCK_DGRAM), True
        self.socket.bind(address)
        self.socket.settimeout(0.1)
        self.thread = threading.Thread(target=self.serve, daemon=True)

    def serve(self):
        while self.open:
            with suppress(TimeoutError):
                self.take()

    def close(self):
        self.open = False
        self.thread.join()
        self.socket.close()


class Supervisor(Service):
    """It only listens, and kills nobody."""

    def __init__(self):
        super().__init__(socket.AF_UNIX, "")  # The kernel gives it an abstract name.
        self.variable = f"NOTIFY_SOCKET=@{self.socket.getsockname()[1:].decode()}"
        self.heard = defaultdict(list)
        self.thread.start()

    def take(self):
        for line in self.socket.recv(4096).decode().splitlines():
            self.heard[line].append(now_ns())


def source_state(ns):
    return (FOLLOWING, LOST, FOLLOWING, SILENT)[ns // SPELL_NS % 4]


def source_id(ns):
    """Each answer names another server, and so tells how old it is."""
    return ns // 10**6 % 2**30


class Chronyd(Service):
    """It follows a source, loses it or is silent, by the time alone."""

    def __init__(self):
        super().__init__(socket.AF_INET, ("127.0.0.1", 0))
        self.setting = f"chronyd:{self.socket.getsockname()[1]}"
        self.thread.start()

    def take(self):
        request, asker = self.socket.recvfrom(4096)
        now, tracking = now_ns(), request[5] == 33
        kind = {15: 3, 33: 5, 34: 6}[request[5]]
        reply = bytearray([6, 2, 0, 0, 0, request[5], 0, kind]).ljust(len(request), b"\0")
        reply[16:20] = request[8:12]
        if tracking:
            struct.pack_into(">I", reply, 28, source_id(now))
            struct.pack_into(">H", reply, 52, STRATUM)
            struct.pack_into(">I", reply, 72, 1 << 16)
            struct.pack_into(">I", reply, 96, 1 << 17)  # A dispersion that covers that offset.
        elif kind == 6:
            struct.pack_into(">I", reply, 52, 64)  # So many samples show that its first steps are over.
        else:
            reply[59] = source_state(now) != LOST  # Whether the selected source answers its polls.
        if source_state(now) != SILENT:
            self.socket.sendto(reply, asker)
