"""`cotime wait`."""

import os

import pytest
from rig import PREFIX, cotime


def test_it_waits_for_the_page_and_then_for_synced(plant):
    waiting = plant.start(PREFIX / "bin/cotime", "wait", "--clock", plant.clock("press"))
    assert "no clock page" in plant.in_guest("press", "wait", "--timeout", 0.1, expect=1)["cause"]
    plant.start_agent("press")
    plant.wait_until("press", "UNSYNCED")
    assert plant.in_guest("press", "wait", "--timeout", 0.1, expect=1) == {
        "synced": False, "cause": "the clock is UNSYNCED"}
    assert waiting.poll() is None
    plant.start_daemon()
    assert waiting.wait(60) == 0


@pytest.mark.parametrize("size", [0, 100])
def test_it_waits_for_the_agent_to_replace_a_page_that_is_cut(press, size):
    press.kill(press.agents["press"])
    os.truncate(press.clock("press"), size)
    waiting = press.start(PREFIX / "bin/cotime", "wait", "--clock", press.clock("press"))
    assert "not a clock page" in press.in_guest("press", "wait", "--timeout", 0.1, expect=1)["cause"]
    press.start_agent("press")
    assert waiting.wait(60) == 0


def test_it_waits_for_the_margin(plant):
    plant.start_daemon()
    plant.start_agent("press")
    plant.in_guest("press", "wait", "--margin", 3, "--timeout", 50)
    assert "margin is only" in plant.in_guest("press", "wait", "--margin", 60, "--timeout", 0,
                                              expect=1)["cause"]
    plant.kill(plant.daemon)
    plant.on_host("mark", "press")
    assert plant.in_guest("press", "wait", "--timeout", 0, expect=1)["cause"] == "the clock is HOLDOVER"


@pytest.mark.parametrize("words", [["--timeout", "-1"], ["--timeout", "nan"], ["--margin", "1e9"],
                                   ["--clock", __file__]], ids=["negative", "nan", "margin", "no page"])
def test_what_can_never_come_is_refused_at_once(words):
    cotime("wait", *words, expect=2)
