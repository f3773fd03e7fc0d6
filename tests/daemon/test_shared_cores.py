"""With no core to spare, the daemon and its guests must get out of each other's way unaided."""

import mmap
import os
import signal
import struct
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from rig import cotime, responders_of, wait_for
from stopped_thread import stopped


@contextmanager
def launching_on(*cores):
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


@pytest.mark.parametrize("mode", ["poll", "windows"])
def test_an_unpinned_daemon_serves_a_guest_that_is_tied_to_each_of_its_cores(plant, mode):
    cores = sorted(os.sched_getaffinity(0))[:2]
    with launching_on(*cores):
        plant.start_daemon("off", "--mode", mode)
    for core in cores:
        with launching_on(core):
            plant.start_agent(f"on{core}")
            # With no idle core in sight, the kernel does not move the daemon of its own accord.
            plant.start("nice", "-n", "10", "sh", "-c", "while :; do :; done")
    for core in cores:
        plant.wait_until(f"on{core}", "SYNCED")

    time.sleep(2)  # A young proof rides out less.
    before = [guest["dropouts"] for guest in plant.on_host("status")["guests"]]
    time.sleep(3)
    guests = plant.on_host("status")["guests"]
    assert [(guest["status"], guest["dropouts"]) for guest in guests] == [("SYNCED", n) for n in before]


@pytest.mark.parametrize("mode", ["poll", "windows"])
def test_either_responder_may_hang_and_a_marked_guest_still_comes_back(plant, mode):
    plant.start_daemon("off", "--mode", mode)
    plant.boot("press")
    responders = responders_of(plant.daemon)
    assert len(responders) > 1
    for responder in responders:
        with stopped(responder):
            cotime("mark", "press", "--regions", plant.regions)
            wait_for(lambda: plant.in_guest("press", "now")["status"] == "SYNCED", 3, "SYNCED")


def test_a_responder_that_gets_no_turn_on_its_cores_may_use_the_others(plant):
    """Else a real-time task there would keep a crashed daemon from ending."""
    plant.start_daemon()
    plant.boot("press")
    responder = responders_of(plant.daemon)[0]
    with stopped(responder):
        wait_for(lambda: os.sched_getaffinity(responder) == os.sched_getaffinity(0), 2, "every core")


def test_responders_that_were_set_free_go_back_when_a_guest_goes_unanswered(plant):
    cores = sorted(os.sched_getaffinity(0))[:2]
    with launching_on(*cores):
        plant.start_daemon()
    for core in cores:
        with launching_on(core):
            plant.boot(f"on{core}")
    responders = responders_of(plant.daemon)
    with ExitStack() as stack:
        for responder in responders:
            stack.enter_context(stopped(responder))
        wait_for(lambda: all(len(os.sched_getaffinity(each)) == 2 for each in responders), 2, "both cores")
    # As a guest does whose core holds them all.
    with open(plant.regions / f"guest-on{cores[0]}", "r+b") as file, mmap.mmap(file.fileno(), 0) as region:
        def went_back():
            struct.pack_into("<q", region, 2056, 1)
            return {tuple(os.sched_getaffinity(each)) for each in responders} == {(n,) for n in cores}

        plant.agents[f"on{cores[0]}"].send_signal(signal.SIGSTOP)
        struct.pack_into("<q", region, 2048, time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + 5 * 10**9)
        wait_for(went_back, 2, "a responder on each core")


@pytest.mark.parametrize("pinned", [False, True])
def test_responders_go_back_to_their_cores_after_a_cpuset_has_reset_them(plant, pinned):
    cores = os.sched_getaffinity(0)
    plant.start_daemon("off", *(["--cpu", min(cores)] if pinned else []))
    plant.boot("press")
    responders = responders_of(plant.daemon)
    before = [os.sched_getaffinity(responder) for responder in responders]
    assert set().union(*before) == ({min(cores)} if pinned else cores) and cores not in before
    for responder in responders:
        os.sched_setaffinity(responder, cores)
    wait_for(lambda: [os.sched_getaffinity(responder) for responder in responders] == before, 2, "its cores")


def test_a_guest_that_keeps_booking_now_and_never_comes_does_not_keep_the_daemon_awake(plant):
    def cpu_seconds():
        stats = (Path(f"/proc/{thread}/schedstat").read_text() for thread in responders)
        return sum(int(stat.split()[0]) for stat in stats) / 1e9

    cotime("provision", "idle", "--regions", plant.regions)
    plant.start_daemon()
    plant.boot("press")
    responders = responders_of(plant.daemon)
    with open(plant.regions / "guest-idle", "r+b") as file, mmap.mmap(file.fileno(), 0) as region:
        before, until = cpu_seconds(), time.monotonic() + 2
        while time.monotonic() < until:
            struct.pack_into("<q", region, 2048, time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW))
            time.sleep(0.001)
    assert cpu_seconds() - before < 0.5
