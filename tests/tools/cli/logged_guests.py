"""Starts guests, and reads what their logs hold."""

from rig import PREFIX, wait_for


def logged(plant):
    return plant.hosts_log("--last", 0)


def ended(plant):
    return wait_for(lambda: (events := logged(plant)) and not events[-1]["goes_on"] and events, 20, "end")


def boot_as_a_vm(plant):
    """It keeps its region whatever becomes of the daemon's name for it."""
    plant.on_host("provision", "press")
    view = plant.regions / "view"
    view.mkdir()
    for file in "ring", "guest-press":
        (view / file).hardlink_to(plant.regions / file)
    plant.agents["press"] = plant.start(PREFIX / "bin/cotime-guest", "--regions", view, "--name", "press",
                                        "--clock", plant.clock("press"), "--state", plant.folder / "press")
    plant.wait_until("press", "SYNCED")
    roll = plant.regions / "last-seen"
    wait_for(lambda: roll.exists() and "press" in roll.read_text(), 20, "roll")
