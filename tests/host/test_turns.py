"""When the daemon takes real-time turns, and how many."""

import contextlib
import mmap
import os
import signal
import statistics
import struct
import subprocess
import time

import pytest
from known_bug import known_bug, the_bug
from prerequisites import require
from rig import PREFIX, cotime, responders_of, wait_for
from test_real_time_loops import CORES, await_return, on

BOOKING = 2048  # In a guest's region: the time of its next round, and since when it has gone unserved.


@pytest.fixture(autouse=True)
def may_be_real_time():
    require(subprocess.call(["chrt", "-f", "98", "true"]) == 0, "real-time priority")


def tied_to(cores):
    return {"preexec_fn": lambda: os.sched_setaffinity(0, cores)}


def start_loops(plant, cores, period_ns, share, *words):
    loops = [plant.start(*on(core), PREFIX / "tests/real-time-loop", period_ns, int(period_ns * share),
                         period_ns * number // len(cores), *words, stdout=subprocess.PIPE)
             for number, core in enumerate(cores)]
    assert all(loop.stdout.readline() for loop in loops)
    return loops


def raised(daemon):
    return sum(os.sched_getparam(responder).sched_priority > 0 for responder in responders_of(daemon))


@contextlib.contextmanager
def complaining_guest(plant):
    """Its agent is dead. The function says in its place that it has gone unserved for so many seconds."""
    plant.boot("press")
    plant.kill(plant.agents["press"])
    with (plant.regions / "guest-press").open("r+b") as file, mmap.mmap(file.fileno(), 0) as region:
        def complain(seconds):
            now = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
            region[BOOKING:BOOKING + 16] = struct.pack("qq", now, seconds and now - int(seconds * 1e9))

        yield complain


def boot_on(plant, cores, *flags):
    plant.start_daemon("off", *flags, **tied_to(cores))
    for number, core in enumerate(2 * cores):
        plant.boot(f"guest{number}", "--rescue-priority", 0, **tied_to([core]))
    wait_for(lambda: raised(plant.daemon) == 0, 20, "normal priority")


def boot_beside_loops(plant, cores, period_ns, share, *flags):
    boot_on(plant, CORES[:cores], *flags)
    start_loops(plant, CORES[:cores], period_ns, share)


@pytest.mark.parametrize(("mode", "cores", "period_ns", "share"),
                         [("windows", 4, 200_000, 0.8), ("poll", 2, 1_000_000, 0.6)])
def test_marked_guests_are_back_within_3_s_beside_staggered_loops(plant, mode, cores, period_ns, share):
    boot_beside_loops(plant, cores, period_ns, share, "--mode", mode)
    for _ in range(3):
        cotime("mark", "--all", "--regions", plant.regions)
        await_return(plant)


@known_bug("daemon-with-no-priority-misses-its-guests")
def test_so_are_those_of_a_daemon_with_no_priority(plant):
    boot_beside_loops(plant, 2, 1_000_000, 0.8, "--rescue-priority", 0)
    for _ in range(8):
        cotime("mark", "--all", "--regions", plant.regions)
        time.sleep(3)
        statuses = {plant.in_guest(name, "now")["status"] for name in plant.agents}
        assert plant.daemon.poll() is None
        with the_bug():
            assert statuses == {"SYNCED"}


def test_a_core_has_real_time_turns_for_one_responder_whatever_a_guest_says(plant):
    plant.start_daemon(**tied_to(CORES[:2]))
    with complaining_guest(plant) as complain:
        start_loops(plant, CORES[:2], 1_000_000, 0.5)

        def raised_after_a_complaint():
            complain(1)
            time.sleep(0.01)
            return raised(plant.daemon)

        wait_for(lambda: raised_after_a_complaint() >= 2, 20, "real-time turns")
        assert statistics.median(raised_after_a_complaint() for _ in range(51)) == 2


def test_stalls_of_the_machine_do_not_keep_the_daemon_real_time(plant):
    plant.start_daemon()
    with complaining_guest(plant) as complain:
        def is_normal_after_a_stall():
            plant.daemon.send_signal(signal.SIGSTOP)
            time.sleep(0.04)
            complain(0.03)
            plant.daemon.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            complain(0)
            return raised(plant.daemon) == 0

        def stays_normal():
            wait_for(lambda: raised(plant.daemon) == 0, 20, "normal priority")
            return all(is_normal_after_a_stall() for _ in range(3))

        # In any one try, another task may really be in its way.
        wait_for(stays_normal, 60, "stalls with no real-time turn")
