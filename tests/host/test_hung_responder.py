"""The daemon stops telling systemd that it is well once any one of its responders has hung."""

import ctypes
import os
import socket
import time

from prerequisites import require
from rig import responders_of, wait_for

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


def falls_silent(supervisor, within):
    deadline = time.monotonic() + within
    try:
        while time.monotonic() < deadline:
            supervisor.recv(64)
    except TimeoutError:
        return True
    return False


def test_one_hung_responder_among_four_silences_the_watchdog(plant):
    ptrace = ctypes.CDLL(None).ptrace
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind(str(plant.folder / "notify"))
        supervisor.settimeout(20)
        plant.start_daemon(env={**os.environ, "NOTIFY_SOCKET": str(plant.folder / "notify")})
        wait_for(lambda: supervisor.recv(64).startswith(b"WATCHDOG=1\n"), 20, "sign of life")
        supervisor.settimeout(2)
        assert not falls_silent(supervisor, 4)

        responder = responders_of(plant.daemon)[-1]
        require(ptrace(PTRACE_SEIZE, responder, None, None) == 0, "ptrace")
        try:
            assert ptrace(PTRACE_INTERRUPT, responder, None, None) == 0
            os.waitpid(responder, WAIT_FOR_THREADS)
            assert falls_silent(supervisor, 8)
        finally:
            plant.daemon.kill()
            os.waitpid(responder, WAIT_FOR_THREADS)
