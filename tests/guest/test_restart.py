"""What a real agent leaves for its successor."""

import time

from rig import wait_for


def test_a_shared_oscillators_evidence_outlives_the_agent(plant):
    def margin():
        return plant.in_guest("press", "status")["holdover_margin_ns"]

    plant.start_daemon()
    plant.boot("press")
    time.sleep(4)
    wait_for(lambda: margin() > 3e9, 20, "more margin than an own oscillator has")
    before = margin()
    plant.kill(plant.agents["press"])
    plant.boot("press")
    time.sleep(1)
    # A successor with only the model to go on would be using up the old margin.
    assert margin() > before
