"""A process has the host's own TSC, so the daemon's word is all that it needs."""

from rig import cotime, wait_for


def test_a_process_has_the_whole_margin_soon_after_a_boot_and_after_a_marker(plant):
    def with_the_whole_margin(disruptions):
        def has_it():
            status = plant.in_guest("press", "status")
            return status["disruptions"] >= disruptions and status["holdover_margin_ns"] > 29e9 and status

        return wait_for(has_it, 20, "the whole margin")

    plant.start_daemon()
    plant.boot("press")
    plant.boot("lathe", "--oscillator", "own")
    for disruptions in (0, 1):
        if disruptions:
            cotime("mark", "press", "--regions", plant.regions)
        status = with_the_whole_margin(disruptions)
        # Exchanges alone would need 15 s to prove a frequency to 30 ppb, and could never prove it to 1.
        assert status["uses_stated_rate"] and status["frequency_bound_ppb"] < 30
    wait_for(lambda: plant.in_guest("press", "status")["frequency_bound_ppb"] < 0.01, 20, "an exact rate")
    assert "at the rate that the host states" in cotime("status", "--clock", plant.clock("press")).stdout
    assert {row["name"]: (row["uses_stated_rate"], row["contradictions"])
            for row in plant.on_host("status")["guests"]} == {"press": (True, 0), "lathe": (False, 0)}
