"""A real agent that is paused at a chosen instruction."""

import os
import signal
import time

import pytest

from counter_file import CounterFile
from rig import PREFIX, cotime, wait_for


def test_a_marked_jump_back_just_after_the_agents_look_refutes_nothing(plant):
    def status():
        return plant.in_guest("press", "status")

    plant.start_daemon()
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    trigger = plant.folder / "stop"
    plant.boot("press", *counter.flags, "--oscillator", "shared",
               "--fault-module", PREFIX / "tests/stop-after-look.so", "--fault-argument", trigger)
    agent = plant.agents["press"]
    before = status()
    trigger.touch()
    os.waitpid(agent.pid, os.WUNTRACED)
    cotime("mark", "press", "--regions", plant.regions)
    counter.jump(-10**9)
    agent.send_signal(signal.SIGCONT)
    wait_for(lambda: status()["disruptions"] > before["disruptions"], 20, "disruption")
    plant.wait_until("press", "SYNCED")
    assert status()["oscillator"] == "shared"


@pytest.mark.parametrize("jump_ns", [-10**9, 10**9])
def test_a_marked_jump_in_a_handover_refutes_nothing(plant, jump_ns):
    def status():
        return plant.in_guest("press", "status")

    plant.start_daemon()
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    trigger = plant.folder / "stop"
    preload = {"LD_PRELOAD": f"{PREFIX}/tests/stop-in-handover.so", "STOP_IN_HANDOVER": str(trigger)}
    plant.boot("press", *counter.flags, "--oscillator", "shared", env=os.environ | preload)
    agent = plant.agents["press"]
    before = status()
    trigger.touch()
    plant.clock("press").unlink()
    os.waitpid(agent.pid, os.WUNTRACED)
    cotime("mark", "press", "--regions", plant.regions)
    counter.jump(jump_ns)
    agent.send_signal(signal.SIGCONT)
    wait_for(plant.clock("press").exists, 20, "new page")
    wait_for(lambda: status()["disruptions"] > before["disruptions"] + 1, 20, "loss and marker")
    plant.wait_until("press", "SYNCED")
    assert (status()["oscillator"], status()["contradictions"]) == ("shared", 0)


@pytest.mark.parametrize("exchanges", ["quick", "stalled"])
def test_an_agent_that_loses_its_core_before_each_look_recovers_from_behind(plant, exchanges):
    """After a marker the clock follows the host's published time, which moves on while the agent waits."""
    plant.start_daemon()
    plant.boot("lathe")  # Its rounds make the daemon publish its time.
    trigger = plant.folder / "stall"
    plant.boot("press", "--oscillator", "shared",
               "--fault-module", PREFIX / "tests/slow-to-look.so", "--fault-argument", trigger)
    if exchanges == "stalled":
        trigger.touch()
    cotime("mark", "press", "--regions", plant.regions)
    wait_for(lambda: plant.in_guest("press", "now")["error_ns"] < 10**9, 20, "bound")
    for _ in range(20):
        assert plant.in_guest("press", "now")["time_ns"] <= time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    trigger.unlink(missing_ok=True)
    plant.wait_until("press", "SYNCED")
