"""With no core to spare, the daemon and its guests must get out of each other's way unaided."""

import os
import time
from contextlib import contextmanager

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
