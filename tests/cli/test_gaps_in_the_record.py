"""What the host's log says of a guest that boots again, or whose agent was held."""

import shutil
import signal
import time

import pytest
from known_bug import known_bug, the_bug
from rig import wait_for


def logged(plant):
    return plant.on_host("events", "--last", 0)


def ended(plant):
    return wait_for(lambda: (events := logged(plant)) and not events[-1]["goes_on"] and events, 20, "end")


def switch_off(plant):
    plant.kill(plant.agents["press"])
    for file in plant.folder.glob("press.clock*"):
        file.unlink()
    shutil.rmtree(plant.folder / "press")


@pytest.fixture(autouse=True)
def daemon(plant):
    plant.start_daemon()


def test_the_line_for_a_reboot_covers_the_time_without_a_clock(plant):
    plant.boot("press")
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 7e9, 60, "margin")
    switch_off(plant)
    off = time.time_ns()
    time.sleep(4)
    plant.boot("press")
    wait_for(lambda: logged(plant), 20, "line for the reboot")
    [event] = ended(plant)
    assert event["began_utc_ns"] < off + 1.5e9


def test_a_dropout_just_before_a_new_launch_is_logged(plant):
    plant.boot("press")
    time.sleep(2.5)
    plant.on_host("mark", "press")
    wait_for(lambda: plant.on_host("status")["guests"][0]["dropouts"], 20, "dropout")
    switch_off(plant)
    (plant.regions / "guest-press").unlink()
    plant.boot("press")
    time.sleep(2.5)
    assert "marker" in [event["cause"] for event in logged(plant)]


def test_a_reboot_that_an_earlier_release_logged_is_not_logged_again(plant):
    """Such a daemon leaves the file `last-seen` as it found it."""
    plant.boot("press")
    roll = plant.regions / "last-seen"
    wait_for(lambda: roll.exists() and "press" in roll.read_text(), 20, "roll call")
    shutil.copy2(roll, plant.folder / "roll")
    switch_off(plant)
    plant.boot("press")
    wait_for(lambda: logged(plant), 20, "line for the reboot")
    ended(plant)
    plant.daemon.terminate()
    plant.daemon.wait()
    assert len(logged(plant)) == 1
    shutil.copy2(plant.folder / "roll", roll)
    plant.start_daemon()
    time.sleep(3)
    assert len(logged(plant)) == 1


@known_bug("marker-excuses-a-held-agent")
def test_a_dropout_that_began_before_the_marker_is_not_planned(plant):
    plant.boot("press", "--max-unchecked-s", 1)
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.wait_until_readers_hold_over("press")
    time.sleep(3.5)
    assert not logged(plant)[-1]["planned"]
    plant.on_host("mark", "press")
    plant.agents["press"].send_signal(signal.SIGCONT)
    event = ended(plant)[-1]
    with the_bug():
        assert not event["planned"]


@known_bug("lost-page-is-logged-as-a-reboot")
def test_a_page_that_is_lost_while_no_agent_runs_is_no_reboot(plant):
    plant.boot("press")
    roll = plant.regions / "last-seen"
    wait_for(lambda: roll.exists() and "press" in roll.read_text(), 20, "roll call")
    plant.kill(plant.agents["press"])
    plant.clock("press").unlink()
    plant.boot("press")
    time.sleep(2.5)  # The daemon looks once a second.
    events = ended(plant)
    with the_bug():
        assert "guest_rebooted" not in [event["cause"] for event in events]
