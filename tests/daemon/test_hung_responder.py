"""The daemon stops telling systemd that it is well once any one of its responders has hung."""

import contextlib
import ctypes
import os
import socket
import time

from prerequisites import require
from rig import PREFIX, responders_of, wait_for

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
    """Those come every 250 ms. A busy machine may stall the daemon or the test for 200 ms."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind("")  # The kernel picks an abstract name.
        supervisor.settimeout(0.2)
        name = "@" + supervisor.getsockname()[1:].decode()
        plant.start_daemon(env={**os.environ, "NOTIFY_SOCKET": name, "WATCHDOG_USEC": "200000"})
        wait_for(lambda: not falls_silent(supervisor, 1), 20, "second without a late sign of life")


def test_one_hung_responder_among_four_silences_the_watchdog(plant):
    ptrace = ctypes.CDLL(None).ptrace
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind(str(plant.folder / "notify"))
        supervisor.settimeout(20)
        plant.start_daemon(env={**os.environ, "NOTIFY_SOCKET": str(plant.folder / "notify")})
        wait_for(lambda: supervisor.recv(64) == b"WATCHDOG=1", 20, "sign of life")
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
                signs += supervisor.recv(64) == b"WATCHDOG=1"


def test_signs_of_life_go_on_while_the_main_thread_waits_for_the_folders_lock(plant):
    lock = plant.folder / "locked"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind(str(plant.folder / "notify"))
        plant.start_daemon(env={**os.environ, "NOTIFY_SOCKET": str(plant.folder / "notify"),
                                "LD_PRELOAD": str(PREFIX / "tests/locked-folder.so"),
                                "LOCKED_FOLDER": str(plant.regions), "LOCKED_WHILE": str(lock)})
        supervisor.settimeout(20)
        wait_for(lambda: supervisor.recv(64) == b"WATCHDOG=1", 20, "sign of life")
        lock.touch()
        try:
            (plant.regions / "guest-brief").symlink_to("nowhere")
            (plant.regions / "guest-brief").unlink()
            wait_for(lambda: lock.stat().st_size > 0, 20, "wait for the lock")
            for _ in range(16):  # More than the socket can have held.
                assert supervisor.recv(64) == b"WATCHDOG=1"
        finally:
            lock.unlink()
