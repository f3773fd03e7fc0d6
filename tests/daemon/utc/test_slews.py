"""What guests make of a steered reference that is slewed beyond its limit."""

import signal
import struct
import time

import pytest
from rig import PREFIX, wait_for
from test_chronyd import send_sample
from test_restarts import HASTE_FROM, STEP, Host, raw_ns
from time_daemons import Site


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


@pytest.mark.parametrize("leads", [False, True])
def test_a_slew_within_the_limit_is_not_saved_while_the_estimate_lags_or_leads(plant, monkeypatch, leads):
    monkeypatch.setenv("OTHER_HASTE", "15 3600")
    host = Host(plant, "tai", limit_ppm=20)
    time.sleep(3)
    before = plant.in_guest("press", "calibration", "save")["frequency_ppb"]
    host.upsets[HASTE_FROM] = raw_ns()
    if leads:  # The guest then measures afresh, and has the new rate before the daemon's mean has.
        plant.on_host("mark", "press")
    for _ in range(4):
        time.sleep(1)
        assert abs(plant.in_guest("press", "calibration", "save")["frequency_ppb"] - before) < 2000


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("ppm", [40, 300])
def test_a_bound_that_is_given_during_a_slew_allows_for_its_end(plant, monkeypatch, ppm, restarts):
    host, _ = begin_to_slew(plant, monkeypatch, ppm)
    if restarts:
        plant.kill(plant.daemon)
        host.start()
    time.sleep(2)
    plant.kill(plant.daemon)
    time.sleep(1)
    assert ppm * 1000 <= plant.in_guest("press", "now")["error_ns"] < 10**7


def test_a_bound_allows_for_the_rate_that_chronyd_means_to_keep(plant):
    def once_fed(condition, what):
        wait_for(lambda: send_sample(samples, 0) or condition(), 40, what)

    site, samples, upsets = Site(plant), plant.folder / "samples", plant.folder / "upsets"
    upsets.write_bytes(bytes(32))
    site.chronyd(f"refclock SOCK {samples} poll -2 filter 1 delay 0.1")
    daemon = site.daemon("--reference", "tai", "--steering-limit-ppm", 1, OTHER_HASTE="40 3600",
                         LD_PRELOAD=PREFIX / "tests/other-host.so", OTHER_UPSETS=upsets,
                         OTHER_UTC=f"{time.time_ns() - raw_ns()} 0")
    plant.boot("press")
    once_fed(lambda: site.source().get("state") == "following", "chronyd's choice")
    disruptions = plant.in_guest("press", "now")["disruptions"]
    with upsets.open("r+b") as file:
        file.write(struct.pack("4q", 0, 0, 0, raw_ns()))
    once_fed(lambda: plant.in_guest("press", "now")["disruptions"] != disruptions, "the alarm")
    once_fed(lambda: plant.in_guest("press", "now")["error_ns"] < 10**6, "a bound")
    time.sleep(2)
    plant.kill(daemon)
    time.sleep(1)
    assert 40_000 <= plant.in_guest("press", "now")["error_ns"] < 10**7


def test_a_slew_is_forgotten_with_its_timescale(plant, monkeypatch):
    host, _ = begin_to_slew(plant, monkeypatch, 3000)
    plant.kill(plant.daemon)
    host.upsets[HASTE_FROM], host.upsets[STEP] = 0, 100 * 10**9
    host.start()
    plant.boot("lathe")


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
