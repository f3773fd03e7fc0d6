"""The host's audit is not good while `daemon.lock` cannot rule out a VM on a lost region."""

import os
import shutil
import time

import pytest
from holders import DAEMON, VOID, Device
from known_bug import known_bug, the_bug
from lost_regions import (BARE_RECORD, good_moment_of_steady, hosts_verdict, start_daemon_that_cannot_search,
                          verdict_of)
from plant import Plant
from rig import cotime, wait_for


@pytest.mark.parametrize("record", [
    "lost with it", "lost twice", "lost twice, by a cut", "lost with the timescale too", "begun late",
    pytest.param("lost with both copies of the timescale",
                 marks=known_bug("host-is-good-beside-a-vm-with-no-region"))])
def test_no_host_is_good_after_a_loss_that_its_record_cannot_rule_out(plant: Plant, press: Device,
                                                                      record: str) -> None:
    lock = plant.regions / "daemon.lock"
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    wait_for((plant.folder / "host/timescale").exists, 20, "timescale on the disk")
    if record == "begun late":
        lock.unlink()
        wait_for(lambda: lock.exists() and lock.stat().st_size > BARE_RECORD, 20, "new record")
    plant.kill(plant.daemon)
    press.path.unlink()
    if record != "begun late":
        lock.unlink()
    if "timescale" in record:
        (plant.regions / "timescale").unlink()
    if "both copies" in record:
        shutil.rmtree(plant.folder / "host")
        (plant.folder / "host").mkdir()
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")
    if "twice" in record:
        os.truncate(lock, 0) if "cut" in record else lock.unlink()
    deadline = time.monotonic() + (20 if "both copies" in record else 12 if "twice" in record else 0)
    while (verdict := hosts_verdict(plant)) == "unknown" and time.monotonic() < deadline:
        pass
    # Whatever the host's verdict, the guest's own is not good.
    assert verdict_of(plant, good_moment_of_steady(plant), "press") != "good"
    assert verdict != "bad"
    with the_bug():
        assert verdict == "unknown"
    press.file.close()
    cotime("mark", "--all", "--regions", plant.regions)
    wait_for(lambda: hosts_verdict(plant) == "good", 60, "end of the doubt")


@pytest.mark.parametrize("gets_a_lease", [True, False])
def test_a_record_that_is_made_anew_forgets_no_lost_region(plant: Plant, press: Device,
                                                           gets_a_lease: bool) -> None:
    lock = plant.regions / "daemon.lock"
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    if not gets_a_lease:
        plant.kill(plant.daemon)
        os.chown(press.path, 0, DAEMON)
        press.path.chmod(0o660)
        start_daemon_that_cannot_search(plant)
        plant.boot("steady")
    press.path.unlink()
    wait_for(lambda: press.signal() & VOID, 20, "the daemon to see the loss")
    time.sleep(0.5)  # And to ask who has it.
    lock.unlink()
    wait_for(lambda: lock.exists() and lock.stat().st_size > BARE_RECORD, 20, "new record")
    plant.kill(plant.daemon)
    start_daemon_that_cannot_search(plant)
    if gets_a_lease:
        plant.boot("steady")
    deadline = time.monotonic() + 8  # The daemon takes some seconds to find a guest gone.
    while time.monotonic() < deadline:
        assert hosts_verdict(plant) != "good"
