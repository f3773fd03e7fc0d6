"""With no core to spare, the daemon and its guests must get out of each other's way unaided."""

import os
import time
from contextlib import contextmanager
from pathlib import Path

import pytest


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


def test_a_daemon_that_sleeps_stays_on_one_core_so_that_guests_can_avoid_it(plant):
    plant.start_daemon("off")
    plant.start_agent("press")
    plant.wait_until("press", "SYNCED")
    threads = Path(f"/proc/{plant.daemon.pid}/task").iterdir()
    [timing] = [int(thread.name) for thread in threads if "timing" in (thread / "comm").read_text()]
    deadline = time.monotonic() + 10  # It gets all its cores back for a while if it has been starved.
    while len(os.sched_getaffinity(timing)) > 1:
        assert time.monotonic() < deadline
        time.sleep(0.01)
