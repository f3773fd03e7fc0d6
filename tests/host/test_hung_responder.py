"""The daemon stops telling systemd that it is well once any one of its responders has hung.

Its herald reports an end that systemd cannot see.
"""

import contextlib
import ctypes
import os
import signal
import socket
import time
from pathlib import Path

import pytest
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


def test_the_daemon_keeps_to_a_watchdog_that_is_quicker_than_its_own_looks(plant):
    """Those come every 250 ms. The herald rightly ends a start that a busy machine stalls for 200 ms."""
    def a_start_lasts():
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
            supervisor.bind("")  # The kernel picks an abstract name.
            supervisor.settimeout(2)
            name = "@" + supervisor.getsockname()[1:].decode()
            plant.start_daemon(env={**os.environ, "NOTIFY_SOCKET": name, "WATCHDOG_USEC": "200000"})
            lasted = not falls_silent(supervisor, 1) and plant.daemon.poll() is None
            plant.kill(plant.daemon)
            return lasted

    wait_for(a_start_lasts, 20, "daemon that outlives its watchdog")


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


def test_signs_of_life_go_on_while_a_region_keeps_changing(plant):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind(str(plant.folder / "notify"))
        supervisor.settimeout(0.001)
        plant.start_daemon(env={**os.environ, "NOTIFY_SOCKET": str(plant.folder / "notify")})
        plant.boot("press")
        region = plant.regions / "guest-press"
        falls_silent(supervisor, 20)
        signs, deadline = 0, time.monotonic() + 20
        while signs < 4:
            assert time.monotonic() < deadline
            os.truncate(region, region.stat().st_size)
            with contextlib.suppress(TimeoutError):
                signs += supervisor.recv(64).startswith(b"WATCHDOG=1\n")


def heralds_of(supervisor):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if ((process / "comm").read_text() == "cotime-herald\n"
                    and f"={supervisor.getsockname()}\0".encode() in (process / "environ").read_bytes()):
                yield int(process.name)


@pytest.mark.parametrize("thread_stays", [False, True])
def test_the_herald_reports_an_end_only_if_a_thread_hides_it(plant, thread_stays):
    """The supervisor is slow to reap. A traced thread stays until its tracer has waited for it."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind(str(plant.folder / "notify"))
        supervisor.settimeout(20)
        plant.start_daemon(env={**os.environ, "NOTIFY_SOCKET": str(plant.folder / "notify")})
        wait_for(lambda: supervisor.recv(64).startswith(b"WATCHDOG=1\n"), 20, "sign of life")
        if thread_stays:
            responder = responders_of(plant.daemon)[-1]
            require(ctypes.CDLL(None).ptrace(PTRACE_SEIZE, responder, None, None) == 0, "ptrace")
            plant.daemon.kill()
            try:
                wait_for(lambda: supervisor.recv(64) == b"WATCHDOG=trigger", 20, "report")
            finally:
                os.waitpid(responder, WAIT_FOR_THREADS)
        else:
            # It is held until the end, so a daemon that is slow to end is no part of the case.
            [herald] = wait_for(lambda: list(heralds_of(supervisor)), 20, "herald")
            os.kill(herald, signal.SIGSTOP)
            try:
                plant.daemon.terminate()
                assert os.waitid(os.P_PID, plant.daemon.pid, os.WEXITED | os.WNOWAIT).si_status == 0
            finally:
                os.kill(herald, signal.SIGCONT)
            supervisor.settimeout(2)
            with pytest.raises(TimeoutError):
                wait_for(lambda: supervisor.recv(64) == b"WATCHDOG=trigger", 20, "silence")
