"""What guests make of a steered reference that is slewed beyond its limit."""

import signal
import time

import pytest
from rig import wait_for
from test_restarts import HASTE_FROM, STEP, Host, raw_ns


def begin_to_slew(plant, monkeypatch, ppm):
    monkeypatch.setenv("OTHER_HASTE", f"{ppm} 3600")
    host = Host(plant, "tai")
    stored = plant.in_guest("press", "calibration", "save")["frequency_ppb"]
    disruptions = plant.in_guest("press", "now")["disruptions"]
    host.upsets[HASTE_FROM] = raw_ns()
    wait_for(lambda: plant.in_guest("press", "now")["disruptions"] != disruptions, 10, "the alarm")
    wait_for(lambda: plant.in_guest("press", "now")["error_ns"] < 10**6, 20, "a bound")
    return host, stored


@pytest.mark.parametrize("ppm", [40, 3000])
def test_a_slew_is_neither_saved_as_the_guests_frequency_nor_blamed_on_its_counter(plant, monkeypatch, ppm):
    _, before = begin_to_slew(plant, monkeypatch, ppm)
    time.sleep(3)
    assert abs(plant.in_guest("press", "calibration", "save")["frequency_ppb"] - before) < 10_000
    assert "envelope_max_ppm" not in plant.in_guest("press", "status")["widened"]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_bound_that_is_given_during_a_slew_allows_for_its_end(plant, monkeypatch, restarts):
    host, _ = begin_to_slew(plant, monkeypatch, 300)
    if restarts:
        plant.kill(plant.daemon)
        host.start()
    time.sleep(2)
    plant.kill(plant.daemon)
    time.sleep(1)
    assert 300_000 <= plant.in_guest("press", "now")["error_ns"] < 10**8


def test_an_outage_is_held_to_the_limit_that_guests_had_in_it(plant):
    host = Host(plant, "tai", limit_ppm=0.1)
    time.sleep(1)
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.kill(plant.daemon)
    time.sleep(1)
    host.upsets[STEP] = 100_000
    host.limit_ppm = 1000
    host.start()
    assert host.metric("reference_alarms_total") == 1
