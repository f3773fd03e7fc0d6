"""A real agent that is paused at a chosen instruction."""

import os
import signal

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
