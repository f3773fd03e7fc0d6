"""While QEMU loads a VM with the nvdimm carrier, the daemon serves a copy of another host's region."""

import json
import subprocess

import pytest
from rig import PREFIX, wait_for

CLAIM_OFFSET = 64


def boot_and_be_seen(plant, guest):
    """The look that finds this guest SYNCED takes in every other region too."""
    plant.boot(guest)
    wait_for(lambda: guest in (plant.regions / "last-seen").read_text(), 20, "the daemon's look")


def start_receiver(plant):
    plant.start_daemon("off", "--identity", "receiver", state=plant.folder / "receiver")
    plant.wait_for_logs()


def good_time_of_press(plant):
    audit = subprocess.run([PREFIX / "bin/cotime", "audit", "press", "--since", "1m", "--regions",
                            plant.regions, "--json"], stdout=subprocess.PIPE, check=False)
    return [guest["good_ns"] for guest in json.loads(audit.stdout)["guests"]]


@pytest.fixture
def load(plant):
    """Saves the region of `press`, and turns the plant into the host that is to receive it."""
    region = plant.regions / "guest-press"
    plant.start_daemon()
    boot_and_be_seen(plant, "press")
    saved = wait_for(lambda: (first := region.read_bytes()) == region.read_bytes() and first, 20, "copy")
    plant.kill(plant.agents["press"])
    plant.kill(plant.daemon)

    plant.regions /= "receiver"
    plant.on_host("provision", "press")
    start_receiver(plant)

    def copy(guest):
        with (plant.regions / f"guest-{guest}").open("r+b") as file:
            file.seek(CLAIM_OFFSET)
            file.write(saved[CLAIM_OFFSET:])

    return copy


def test_a_load_that_is_given_up_logs_no_fault_on_the_host_that_was_to_receive_it(plant, load):
    load("press")
    boot_and_be_seen(plant, "lathe")
    plant.on_host("provision", "press", "--remove")
    boot_and_be_seen(plant, "drill")
    assert good_time_of_press(plant) == [0]
    assert all(line["planned"] for line in plant.hosts_log("press"))


def test_the_first_report_that_follows_the_loaded_one_counts(plant, load):
    load("press")
    boot_and_be_seen(plant, "lathe")
    boot_and_be_seen(plant, "press")


def test_a_load_over_a_guest_that_was_synced_here_is_logged_as_its_end(plant, load):
    boot_and_be_seen(plant, "lathe")
    plant.kill(plant.agents["lathe"])
    load("lathe")
    boot_and_be_seen(plant, "drill")
    log = plant.folder / "receiver/events/guest-lathe/events.jsonl"
    assert "region_deleted" not in wait_for(log.read_text, 60, "line")


def test_a_daemon_that_starts_during_the_load_logs_no_fault_either(plant, load):
    plant.kill(plant.daemon)
    load("press")
    start_receiver(plant)
    boot_and_be_seen(plant, "lathe")
    assert plant.hosts_log("press") == []  # The command looks at the region too.
    plant.on_host("provision", "press", "--remove")
    boot_and_be_seen(plant, "drill")
    assert good_time_of_press(plant) == [0]
    assert all(line["planned"] for line in plant.hosts_log("press"))
