"""Answers at a socket as ptp4l would."""

import contextlib
import socket
import struct
import threading
import time

GRANDMASTER = 0xAABBCC_FFFE_000001
LISTENING, MASTER, SLAVE = 4, 6, 9


class Ptp4l:
    """It speaks gPTP, in domain 93, and has two ports."""

    def __init__(self, path):
        self.mood, self.port, self.identity, self.clock_class = "sound", SLAVE, 2, 6
        self.line = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.line.bind(str(path))
        threading.Thread(target=self.serve, daemon=True).start()

    def replies_to(self, request):
        if self.mood == "hung" or (request[0] >> 4, request[4]) != (1, 93):
            return []
        header = request[:46] + b"\2" + request[47:]
        ports = [struct.pack(">Q2xB15x", self.identity, port) for port in (self.port, LISTENING)]
        own_class = self.clock_class if self.identity == GRANDMASTER else 248
        data = {b"\x20\x00": [struct.pack(">5xB4xQ2x", own_class, self.identity)],
                b"\x20\x04": ports,
                b"\x20\x02": [struct.pack(">19xBB3xQ", self.clock_class, 0x21, GRANDMASTER)],
                b"\xc0\x00": [struct.pack(">qq34x", -17, time.monotonic_ns())]}[request[52:]]
        for_pmc = header[:30] + bytes(2) + header[32:] + bytes(50)
        return [*(header + each[:3 if self.mood == "curt" else None] for each in data), for_pmc]

    def serve(self):
        while True:
            request, asker = self.line.recvfrom(256)
            with contextlib.suppress(OSError):  # The asker has hung up.
                for reply in self.replies_to(request):
                    self.line.sendto(reply, asker)
