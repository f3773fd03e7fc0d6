"""A steered reference that fails between two of the daemon's regular checks."""

import mmap
import os
import struct

import pytest
from rig import PREFIX, wait_for

STEP_IN_AN_EXCHANGE, STANDS = 8, 16  # See steppable_tai.cpp.


@pytest.fixture
def start_on_tai(plant):
    """With one responder, so that no other can raise the alarm first."""
    def start(mode):
        path, module = plant.folder / "offset", PREFIX / "tests/steppable-tai.so"
        path.write_bytes(bytes(24))
        plant.start_daemon("off", "--reference", "tai", "--steering-limit-ppm", 0.1, "--fault-module", module,
                           "--mode", mode, "--cpu", max(os.sched_getaffinity(0)),
                           env=os.environ | {"LD_PRELOAD": str(module), "TAI_OFFSET": str(path)})
        plant.boot("press", preexec_fn=lambda: os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]))
        with path.open("r+b") as file:
            return mmap.mmap(file.fileno(), 0)

    return start


def await_disruption(plant, words, place, value):
    before = plant.in_guest("press", "now")["disruptions"]
    struct.pack_into("q", words, place, value)
    wait_for(lambda: plant.in_guest("press", "now")["disruptions"] != before, 10, "disruption")


def test_a_step_within_an_exchange_is_not_laid_to_the_guests_oscillator(plant, start_on_tai):
    words = start_on_tai("windows")
    for steps in range(1, 5):
        await_disruption(plant, words, STEP_IN_AN_EXCHANGE, 2500 * steps)
        wait_for(lambda: plant.in_guest("press", "now")["status"] == "SYNCED", 20, "SYNCED")
    status = plant.in_guest("press", "status")
    assert status["contradictions"] == 0 and not status["widened"]


def test_a_lone_polling_responder_finds_that_the_reference_stands_still(plant, start_on_tai):
    words = start_on_tai("poll")
    await_disruption(plant, words, STANDS, 1)
    wait_for(lambda: plant.in_guest("press", "status")["daemon"]["reference"] in ("stepped", "oversteered"),
             10, "alarm")


def test_a_restart_with_a_higher_limit_calls_no_reading_wrong(plant):
    steered = ("off", "--reference", "monotonic", "--steering-limit-ppm")
    plant.start_daemon(*steered, 0.1)
    plant.boot("press")
    before = plant.in_guest("press", "now")["disruptions"]
    plant.kill(plant.daemon)
    plant.start_daemon(*steered, 1)
    wait_for(lambda: plant.in_guest("press", "now")["disruptions"] != before, 10, "disruption")
    wait_for(lambda: plant.in_guest("press", "now")["status"] == "SYNCED", 20, "SYNCED")
    assert not plant.in_guest("press", "status")["wrong_stretches"]
