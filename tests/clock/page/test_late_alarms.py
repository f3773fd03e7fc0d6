"""The real programs: an alarm that the agent sees late, and then a marker."""

import struct
import time

from rig import PREFIX, run, wait_for

QUANTA = 2 * 2**16
HELD = 2**57


def sleep_hook(plant, stage):
    run(PREFIX / "bin/cotime-host", "--regions", plant.regions, "--sleep-hook", stage, timeout=10)


def signal_and_time(plant):
    return struct.unpack_from("<Qq", (plant.regions / "guest-press").read_bytes(), 128)


def is_served(plant):
    signal, published = signal_and_time(plant)
    return published != 0 and not signal & HELD


def start_agent(plant):
    plant.start_agent("press")
    plant.wait_until("press", "HOLDOVER")
    rounds = plant.in_guest("press", "status")["rounds"]
    wait_for(lambda: plant.in_guest("press", "status")["rounds"] > rounds + 1, 20, "rounds")


def lead_at_a_marker(plant):
    plant.on_host("mark", "press")
    return plant.in_guest("press", "now")["time_ns"] - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def test_an_alarm_that_the_agent_sees_late_in_an_outage_leaves_no_lead(plant):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.agents["press"])
    sleep_hook(plant, "pre")
    sleep_hook(plant, "post")
    wait_for(lambda: is_served(plant), 20, "the host's time")
    plant.kill(plant.daemon)
    time.sleep(3)
    start_agent(plant)
    assert lead_at_a_marker(plant) < QUANTA


def test_an_agent_that_starts_late_in_a_held_alarm_leaves_no_lead(plant):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.agents["press"])
    sleep_hook(plant, "pre")
    time.sleep(3)
    start_agent(plant)
    plant.kill(plant.agents["press"])
    sleep_hook(plant, "post")
    wait_for(lambda: is_served(plant), 20, "the host's time")
    assert lead_at_a_marker(plant) < QUANTA
