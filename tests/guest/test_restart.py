"""What a real agent leaves for its successor."""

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
