"""Linux stops a core's controllers for up to 50 ms a second if normal tasks are left under 5% of it."""

import select

import pytest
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


def test_a_controller_that_takes_94_percent_is_stopped_for_no_longer_than_the_manual_says(plant):
    """Whether it is stopped at all depends on the machine, so responder_boost_test.cpp shows that bug."""
    boot_on(plant, CORES[:2])
    stops = stops_of_two_controllers(plant, 1_000_000, 0.94, 10)
    assert all(program.poll() is None for program in (plant.daemon, *plant.agents.values()))
    # The manual's limit is one stop of 50 ms, which the kernel ends at a tick of up to 10 ms.
    assert all(int(stop.split()[2]) <= 60 for stop in stops)
