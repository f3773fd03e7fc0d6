"""A guest shares its one core with a controller whose sleeps may be too short for a round.

Which those are depends on how long the machine takes to switch tasks, so the tests sweep the free time.
"""

import os
import signal
import subprocess
import time

import pytest
from prerequisites import require
from rig import PREFIX, cotime, wait_for
from stolen_time import StolenTime, unless_time_was_stolen

CORES = sorted(os.sched_getaffinity(0))
FREE_US = [30, 50, 62, 75, 100]
SPELL_S = 1.5
# An own oscillator with the margin of a reference that is steered by 1 ppm, which is 350 ms.
SHORT_MARGIN = ["--oscillator", "own", "--envelope-step-ppm", 2.25]


def on(core):
    return {"preexec_fn": lambda: os.sched_setaffinity(0, [core])}


@pytest.fixture(autouse=True)
def daemon(plant):
    require(subprocess.call(["chrt", "-f", "99", "true"]) == 0, "real-time priority")
    plant.start_daemon(**on(CORES[0]))
    os.sched_setaffinity(0, CORES[:-1])
    yield
    os.sched_setaffinity(0, CORES)


def start_controller(plant, free_us):
    controller = plant.start("chrt", "-f", 50, PREFIX / "tests/cyclic-controller", 4000, free_us * 1000, 0,
                             env={**os.environ, "COTIME_CLOCK": str(plant.clock("press"))},
                             stdout=subprocess.PIPE, **on(CORES[-1]))
    assert controller.stdout.readline()
    return controller


def dropouts_of(controller):
    controller.terminate()
    ticks, _, dropouts, _ = map(int, controller.communicate(timeout=20)[0].split())
    assert ticks > 0
    return dropouts


def test_a_guest_with_a_short_margin_stays_synced_beside_any_cycle(plant):
    plant.boot("press", *SHORT_MARGIN, **on(CORES[-1]))
    wait_for(lambda: plant.in_guest("press", "status")["holdover_margin_ns"] > 250e6, 20, "margin")
    for free_us in FREE_US:
        with StolenTime(CORES) as stolen:
            controller = start_controller(plant, free_us)
            time.sleep(SPELL_S)
            dropouts = dropouts_of(controller)
        with unless_time_was_stolen(stolen.frozen_s()):
            assert dropouts == 0, f"with {free_us} us free"


def test_a_guest_is_synced_within_3_s_of_a_pause_beside_any_cycle(plant):
    plant.boot("press", **on(CORES[-1]))
    for free_us in FREE_US:
        controller = start_controller(plant, free_us)
        time.sleep(0.3)  # The library learns how early to wake it.
        plant.agents["press"].send_signal(signal.SIGSTOP)
        cotime("mark", "--regions", plant.regions, "--all")
        assert plant.in_guest("press", "now")["status"] != "SYNCED"
        with StolenTime(CORES) as stolen:
            plant.agents["press"].send_signal(signal.SIGCONT)
            began = time.monotonic()
            # It reads the page. A command to the agent would alert its rescuer.
            wait_for(lambda: plant.in_guest("press", "now")["status"] == "SYNCED", 20, "SYNCED")
            took = time.monotonic() - began
        with unless_time_was_stolen(stolen.frozen_s(), took - 3):
            assert took <= 3, f"with {free_us} us free"
        assert dropouts_of(controller) > 0, "the controller missed the pause"
