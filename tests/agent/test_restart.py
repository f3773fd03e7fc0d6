"""What a real agent leaves for its successor."""

import pytest
from rig import wait_for


def test_a_shared_oscillators_evidence_outlives_the_agent(plant):
    def status():
        return plant.in_guest("press", "status")

    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: status()["evidence_span_ns"] > 4e9, 20, "evidence")
    wait_for(lambda: status()["holdover_margin_ns"] > 3e9, 20, "more margin than an own oscillator has")
    before = status()
    plant.kill(plant.agents["press"])
    plant.boot("press")
    after = wait_for(lambda: (now := status()).get("rounds", 0) > before["rounds"] + 8 and now, 20, "rounds")
    assert after["pid"] != before["pid"]
    assert after["evidence_span_ns"] > before["evidence_span_ns"]
    assert after["oscillator"] == "shared"


@pytest.mark.parametrize("flags", [("--oscillator", "own"), ("--envelope-step-ppm", 1), (),
                                   ("--max-unchecked-s", 1), ("--lane-floor-to-host-ns", 1)], ids=str)
def test_a_restart_with_other_settings_keeps_the_end_of_synced_or_counts_a_disruption(plant, flags):
    def promise():
        now = plant.in_guest("press", "now")
        return now["time_ns"] + now["holdover_margin_ns"], now["disruptions"]

    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 3e9, 20, "a long margin")
    rounds = plant.in_guest("press", "status")["rounds"]
    plant.kill(plant.agents["press"])
    until, disruptions = promise()
    plant.boot("press", *flags)
    wait_for(lambda: plant.in_guest("press", "status").get("rounds", 0) > rounds + 4, 20, "rounds")
    new_until, new_disruptions = promise()
    withdraws = flags[:1] in (("--oscillator",), ("--envelope-step-ppm",), ("--lane-floor-to-host-ns",))
    assert new_disruptions - disruptions == withdraws
    assert withdraws or new_until >= until - 1e6
