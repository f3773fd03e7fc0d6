"""Linux stops a core's controllers for up to 50 ms a second if normal tasks are left under 5% of it."""

import select

import pytest
from known_bug import known_bug, the_bug
from loaded_cores import CORES, boot_on, start_loops
from loaded_cores import may_be_real_time  # noqa: F401
from prerequisites import could_not_judge
from stolen_time import StolenTime, raw_seconds, unless_time_was_stolen


def stops_of_two_controllers(plant, period_ns, share, seconds):
    """It ends at the first."""
    loops = start_loops(plant, CORES[:2], period_ns, share, "busy")
    select.select([loop.stdout for loop in loops], [], [], seconds)
    for loop in loops:
        assert loop.poll() is None
        loop.kill()
    stops = [line for loop in loops for line in loop.stdout]
    print(stops)
    return stops


@pytest.fixture(autouse=True)
def throttle(plant, may_be_real_time):  # noqa: F811
    if not stops_of_two_controllers(plant, 1_000_000, 0.99, 10):
        could_not_judge("this kernel stops no controller")


@pytest.mark.parametrize("period_ns", [125_000, 10_000_000])
def test_the_daemons_turns_stop_no_controller_that_takes_85_percent(plant, period_ns):
    boot_on(plant, CORES[:2])
    with StolenTime(CORES[:2]) as stolen:
        stops = stops_of_two_controllers(plant, period_ns, 0.85, 6)
    assert plant.daemon.poll() is None
    # Normal tasks also go short in a second for much of which the hypervisor has their core.
    with unless_time_was_stolen(stolen.frozen_s(raw_seconds() - 1.5)):
        assert not stops


@known_bug("turns-tip-the-kernels-throttle")
def test_the_daemons_turns_stop_no_controller_that_takes_94_percent(plant):
    boot_on(plant, CORES[:2])
    for _ in range(4):  # On a quiet machine, ten seconds or more can pass between two stops.
        if stops := stops_of_two_controllers(plant, 1_000_000, 0.94, 25):
            break
    assert all(program.poll() is None for program in (plant.daemon, *plant.agents.values()))
    # The manual's limit is one stop of 50 ms, which the kernel ends at a tick of up to 10 ms.
    assert all(int(stop.split()[2]) <= 60 for stop in stops)
    with the_bug():
        assert not stops
