"""A process shares the host's TSC, so a pause leaves its counter alone."""

import signal
import subprocess
from pathlib import Path

import pytest
from rig import PREFIX, wait_for
from test_qualify import qualify


def state_of(process):
    return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0]


@pytest.fixture
def pausing(plant):
    plant.start_daemon()
    plant.boot("press")
    pid = plant.agents["press"].pid
    return ["--regions", plant.regions, "--guest", "press",
            "--pause", f"kill -STOP {pid}", "--resume", f"kill -CONT {pid}"]


def test_a_guest_is_paused_and_marked_and_its_counter_runs_on(plant, pausing):
    pause = qualify(*pausing)["measured"]["pause"]
    assert pause["counter"] == "ran_on" and pause["paused_ns"] >= 2e9
    assert plant.on_host("events", "press")[-1]["cause"] == "marker"


def test_an_interrupt_does_not_leave_the_guest_paused(plant, pausing):
    run = plant.start(PREFIX / "bin/cotime", "qualify", "--seconds", 3, *pausing, stderr=subprocess.DEVNULL)
    wait_for(lambda: state_of(plant.agents["press"]) == "T", 20, "pause")
    run.send_signal(signal.SIGINT)
    assert run.wait(timeout=10) == 3
    assert state_of(plant.agents["press"]) != "T"
