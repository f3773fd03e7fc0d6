"""A daemon that comes back on another timescale dates a dead agent's dropout by the last one."""

import time

import pytest
from rig import wait_for

SECOND = 10**9


@pytest.mark.usefixtures("short_holdover")
@pytest.mark.parametrize("flags",
                         [("--reference", "tai", "--steering-limit-ppm", 1), ("--identity", "other")],
                         ids=["far ahead", "the same times"])
def test_a_dropout_in_the_outage_begins_when_the_margin_ended(plant, flags):
    plant.start_daemon()
    plant.boot("press")
    seen = plant.regions / "last-seen"
    wait_for(lambda: seen.exists() and "press" in seen.read_text(), 20, "the daemon's look")
    began = time.time_ns()
    plant.kill(plant.agents["press"])
    plant.kill(plant.daemon)
    plant.wait_until_readers_hold_over("press")
    lapsed = time.time_ns()
    time.sleep(1)  # So that the new daemon's first look is plainly too late a date.
    plant.start_daemon("off", *flags)
    log = plant.folder / "host/events/guest-press/events.jsonl"
    wait_for(lambda: log.exists() and log.stat().st_size, 20, "line")
    assert began < plant.hosts_log("press")[-1]["began_utc_ns"] < lapsed + SECOND // 100
