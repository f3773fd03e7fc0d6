"""Time is served whatever the state disks do, and the operator is told what they do."""

import json
import os
import subprocess
import time

import pytest
from ailing_disk import frozen, full, hung, mounted, own_mounts  # noqa: F401
from known_bug import known_bug, the_bug
from rig import PREFIX, wait_for

pytestmark = pytest.mark.usefixtures("own_mounts", "short_holdover")

WATCHED = {**os.environ, "COTIME_WATCHDOG": "1"}
RECOVERY_S = 3


def ask(plant, *words):
    command = [PREFIX / "bin/cotime", *words, "--json", "--clock", plant.clock("press")]
    result = subprocess.run(command, capture_output=True, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {}


def is_synced(plant):
    return ask(plant, "now").get("status") == "SYNCED"


def start_both(plant):
    plant.start_daemon()
    plant.start_agent("press", env=WATCHED)


@pytest.mark.parametrize("ailment", [hung, frozen, full])
def test_both_programs_start_are_killed_and_start_again(plant, ailment):
    with ailment(plant.folder / "host"), ailment(plant.folder / "press"):
        for _ in range(2):
            start_both(plant)
            wait_for(lambda: is_synced(plant), RECOVERY_S, "SYNCED")
            time.sleep(2.5)  # Longer than the watchdog's patience and the holdover.
            assert is_synced(plant)
            for program in plant.daemon, plant.agents["press"]:
                assert program.poll() is None
                program.kill()
            plant.wait_until_readers_hold_over("press")


def test_a_disk_that_hangs_at_boot_refutes_nothing(plant):
    with hung(plant.folder / "press"):
        start_both(plant)
        wait_for(lambda: is_synced(plant), RECOVERY_S, "SYNCED")
        wait_for(lambda: ask(plant, "status").get("oscillator") == "shared", 10, "a shared oscillator")


@pytest.mark.parametrize("region_is_lost", [False, True])
def test_failed_floors_outlast_a_lost_page_beside_a_hung_disk(plant, region_is_lost):
    def floors_are_dropped():
        return ask(plant, "status").get("floors_dropped")

    floors = ("--transport", "lane", "--lane-floor-to-host-ns", 1_000_000)
    plant.start_daemon()
    plant.boot("press", *floors)
    wait_for((plant.folder / "press/press.failed-assumptions").exists, 20, "note")
    plant.kill(plant.daemon)  # So that no exchange shows the failure again.
    plant.kill(plant.agents["press"])
    plant.clock("press").unlink()
    if region_is_lost:
        (plant.regions / "guest-press").unlink()
    with hung(plant.folder / "press"):
        plant.start_agent("press", *floors)
        wait_for(lambda: ask(plant, "status").get("rounds"), 20, "a round")
        assert floors_are_dropped() or region_is_lost
    wait_for(floors_are_dropped, 10, "word from the disk")
    assert (plant.folder / "press/press.failed-assumptions").exists()


@pytest.mark.parametrize("side, key", [("press", "guest_copy"), ("host", "host_copy")])
def test_a_disk_that_stops_answering_is_called_failing_until_it_answers(plant, side, key):
    start_both(plant)
    wait_for(lambda: ask(plant, "calibration", "save"), 20, "save")
    with hung(plant.folder / side):
        wait_for(lambda: ask(plant, "calibration", "show").get(key) == "failing", 15, "word of the disk")
        assert is_synced(plant) and plant.agents["press"].poll() is None
    wait_for(lambda: ask(plant, "calibration", "show").get(key) == "ok", 15, "recovery")


@pytest.mark.parametrize("side", ["press", "host"])
def test_a_program_ends_for_a_restart_once_systemds_mount_of_its_folder_is_gone(plant, side):
    """StateDirectory is a writable mount in a read-only tree, and leaves with the folder that is moved."""
    outside, inside = plant.folder / "outside", plant.folder / "inside"
    (outside / side).mkdir(parents=True)
    with mounted(inside, "--bind", "-o", "ro", outside), mounted(inside / side, "--bind", outside / side):
        (plant.folder / side).symlink_to(inside / side)
        units = {"host": None, "press": None, side: {**os.environ, "STATE_DIRECTORY": str(inside / side)}}
        plant.start_daemon(env=units["host"])
        plant.boot("press", env=units["press"])
        wait_for(lambda: ask(plant, "calibration", "save"), 20, "save")
        programs = {"press": plant.agents["press"], "host": plant.daemon}
        move = 'umount -l "$0" && mv "$1" "$1.old" && mkdir "$1"'
        subprocess.run(["unshare", "--mount", "sh", "-c", move, inside / side, outside / side], check=True)
        assert programs.pop(side).wait(10) == 0
        assert [program.poll() for program in programs.values()] == [None]


@known_bug("frozen-disk-hides-a-crash-from-systemd")
def test_the_parent_learns_of_a_crash_while_the_disk_is_frozen(plant):
    with frozen(plant.folder / "press"):
        start_both(plant)
        wait_for(lambda: "calibration" in ask(plant, "status").get("shortfalls", []), 20, "hung write")
        plant.agents["press"].kill()
        with the_bug():
            wait_for(lambda: plant.agents["press"].poll() is not None, RECOVERY_S, "exit")
