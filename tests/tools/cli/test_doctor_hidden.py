"""Faults that the doctor must name, though the guest's own row would not show them."""

import signal
import time

from diagnoses import broken_on_host, links
from rig import cotime, wait_for


def test_a_mark_excuses_no_agent_that_was_silent_before(plant):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.agents["press"])
    time.sleep(2)
    assert broken_on_host(plant) == [("agent", "press")]
    plant.on_host("mark", "press")
    assert broken_on_host(plant) == [("agent", "press")]


def lose_a_guests_region(plant):
    """As in a VM, this agent's own name for the region outlasts the host's."""
    plant.start_daemon()
    plant.boot("lathe")
    plant.on_host("provision", "press")
    (inside := plant.regions / "inside").mkdir()
    (inside / "guest-press").hardlink_to(plant.regions / "guest-press")
    for alias in plant.regions.parent.glob(f"{plant.regions.name}-*"):
        alias.unlink()
    outside, plant.regions = plant.regions, inside
    plant.start_agent("press", "--transport", "lane")
    plant.regions = outside
    plant.wait_until("press", "SYNCED")
    (outside / "guest-press").unlink()
    wait_for(lambda: "no region" in cotime("status", "--regions", outside).stdout, 20, "row")


def test_the_next_daemon_knows_of_a_guest_without_its_region(plant):
    lose_a_guests_region(plant)
    wait_for((note := plant.regions / "without-region").exists, 20, "note")
    plant.kill(plant.daemon)
    note.unlink()
    assert "no region" in cotime("status", "--regions", plant.regions).stdout
    plant.start_daemon()
    wait_for(note.exists, 20, "first look of the next daemon")
    assert ("vm", "press") in broken_on_host(plant)
    plant.kill(plant.agents["press"])
    wait_for(lambda: "press" not in cotime("status", "--regions", plant.regions).stdout, 20, "end of the row")


def test_a_guest_that_runs_on_without_its_region_is_broken(plant):
    lose_a_guests_region(plant)
    assert broken_on_host(plant) == [("vm", "press")]
    plant.agents["press"].send_signal(signal.SIGKILL)
    wait_for(lambda: "press" not in cotime("status", "--regions", plant.regions).stdout, 20, "end of the row")


def test_a_program_that_stays_on_a_lost_page_gets_a_warning(plant):
    plant.start_daemon()
    plant.boot("press")
    before = plant.in_guest("press", "now")["epoch"]
    with plant.clock("press").open("rb"), open(f"{plant.clock('press')}.ceiling", "rb"):
        plant.clock("press").unlink()
        wait_for(plant.clock("press").exists, 20, "page")
        wait_for(lambda: plant.in_guest("press", "status")["epoch"] != before, 20, "epoch")
        plant.wait_until("press", "SYNCED")
        assert ("application", "press") in links(plant.on_host("doctor"), "warning")
        assert ("application",) in links(plant.in_guest("press", "doctor"), "warning")
    wait_for(lambda: ("application",) not in links(plant.in_guest("press", "doctor"), "warning"), 20, "end")
