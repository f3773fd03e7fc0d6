"""What the tests that send drawn requests to a socket share."""

import contextlib
import re
import socket
from pathlib import Path


def peak_kib(process):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])


def reply_on(line, request):
    """The server may hang up at any point, but it may not keep us waiting."""
    reply = b""
    with line:
        with contextlib.suppress(ConnectionError):
            line.sendall(request)
        with contextlib.suppress(OSError):
            line.shutdown(socket.SHUT_WR)
        with contextlib.suppress(ConnectionError):
            while more := line.recv(65536):
                reply += more
    return reply
