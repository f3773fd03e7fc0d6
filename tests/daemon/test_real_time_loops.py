"""Real-time loops leave each core some time, but never two cores at once."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from loaded_cores import CORES, await_return, on
from prerequisites import require
from rig import PREFIX, cotime, responders_of, wait_for


# It takes 80% of each millisecond, from the given phase on, and ends by itself.
LOOP = """
import os, sys, time
phase, end = int(sys.argv[1]), time.monotonic() + 30
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
print(flush=True)
while time.monotonic() < end:
    time.sleep((phase - time.monotonic_ns()) % 1_000_000 / 1e9)
    while (time.monotonic_ns() - phase) % 1_000_000 < 800_000:
        pass
"""


def start_loops(plant):
    loops = [plant.start(*on(core), sys.executable, "-c", LOOP, 1_000_000 * number // len(CORES),
                         stdout=subprocess.PIPE) for number, core in enumerate(CORES)]
    assert all(loop.stdout.readline() for loop in loops)
    return loops


def priorities(daemon):
    return {os.sched_getparam(responder).sched_priority for responder in responders_of(daemon)}


@pytest.mark.parametrize(("oscillator", "cores"), [("auto", 4), ("own", 4), ("auto", 2)])
def test_marked_guests_are_back_within_3_s_and_the_daemon_gives_up_its_priority(plant, oscillator, cores):
    require(subprocess.call(["chrt", "-f", "98", "true"]) == 0, "real-time priority")
    plant.start_daemon(preexec_fn=lambda: os.sched_setaffinity(0, CORES[:cores]))
    for core in CORES:  # No agent in a VM can raise or move its vCPU.
        plant.boot(f"on{core}", "--oscillator", oscillator, "--rescue-priority", 0,
                   preexec_fn=lambda core=core: os.sched_setaffinity(0, [core]))
    loops = start_loops(plant)
    cotime("mark", "--all", "--regions", plant.regions)
    await_return(plant)
    for loop in loops:
        plant.kill(loop)
    wait_for(lambda: priorities(plant.daemon) == {0}, 20, "return to normal priority")


@pytest.mark.parametrize("mode", ["poll", "windows"])
def test_no_thread_keeps_the_priority_of_the_daemons_start(plant, mode):
    require(subprocess.call(["chrt", "-f", "98", "true"]) == 0, "real-time priority")
    plant.start_daemon("off", "--mode", mode)
    wait_for(lambda: len(responders_of(plant.daemon)) == 4, 10, "responders")

    def all_are_normal():
        with suppress(ProcessLookupError):  # Threads for disk work come and go.
            threads = os.listdir(f"/proc/{plant.daemon.pid}/task")
            return not any(os.sched_getparam(int(thread)).sched_priority for thread in threads)

    wait_for(all_are_normal, 10, "return to normal priority")


def test_a_daemon_that_may_not_be_real_time_says_so_and_serves(plant):
    without = ["setpriv", "--bounding-set", "-sys_nice"] if os.geteuid() == 0 else []
    daemon = plant.start("prlimit", "--rtprio=0", *without, PREFIX / "bin/cotime-host", "--regions",
                         plant.regions, "--state", plant.folder / "host", "--metrics", "off",
                         stderr=subprocess.PIPE)
    plant.boot("press")
    daemon.terminate()
    assert b"RLIMIT_RTPRIO" in daemon.communicate()[1]


def test_a_killed_daemon_leaves_the_wait_for_the_kernels_workers_to_its_mover(plant):
    """The last to close an inotify descriptor waits for them, and they may be starved."""
    plant.start_daemon()
    plant.boot("press")
    children = Path(f"/proc/{plant.daemon.pid}/task/{plant.daemon.pid}/children").read_text().split()
    [mover] = [int(child) for child in children if "mover" in Path(f"/proc/{child}/comm").read_text()]
    held = Path(f"/proc/{mover}/fdinfo")
    wait_for(lambda: len(os.listdir(held)) <= 1 and not os.sched_getscheduler(mover), 10, "mover")
    os.kill(mover, signal.SIGSTOP)
    try:
        plant.daemon.kill()
        plant.daemon.wait()
        assert any("inotify wd:" in each.read_text() for each in held.iterdir())
        plant.start_daemon()
        plant.boot("lathe")
    finally:
        os.kill(mover, signal.SIGKILL)
