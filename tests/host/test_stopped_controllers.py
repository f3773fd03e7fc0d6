"""Linux stops a core's controllers for up to 50 ms a second if normal tasks are left under 5% of it."""

import select
import time

import pytest
from known_bug import known_bug, the_bug
from stolen_time import StolenTime, unless_time_was_stolen
from test_real_time_loops import CORES, on
from test_turns import boot_beside_loops, may_be_real_time  # noqa: F401


def stops_of_two_controllers(plant, period_ns, share, seconds):
    """It ends two seconds after the first."""
    loops = boot_beside_loops(plant, 2, period_ns, share)
    for core in CORES[:2]:
        plant.start(*on(core), "sh", "-c", "while :; do :; done")
    select.select([loop.stdout for loop in loops], [], [], seconds - 2)
    time.sleep(2)
    assert plant.daemon.poll() is None
    for loop in loops:
        assert loop.poll() is None
        loop.kill()
    stops = sum(len(loop.stdout.readlines()) for loop in loops)
    print(f"{stops} stops")
    return stops


@pytest.mark.parametrize("period_ns", [125_000, 10_000_000])
def test_the_daemons_turns_stop_no_controller_that_takes_85_percent(plant, period_ns):
    # A hypervisor below that takes a core during a turn looks like one stop.
    with StolenTime(CORES) as stolen:
        stops = stops_of_two_controllers(plant, period_ns, 0.85, 6)
    with unless_time_was_stolen(stolen.frozen_s()):
        assert stops <= 1


@known_bug("turns-tip-the-kernels-throttle")
def test_nor_one_that_takes_94_percent(plant):
    stops = stops_of_two_controllers(plant, 1_000_000, 0.94, 25)
    with the_bug():
        assert stops == 0
