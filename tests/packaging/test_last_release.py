"""From 0.6.0 to this release and back, with the packages and libvirt, under a running application."""

import pytest

from releases import RELEASES, assert_undisturbed
from rig import PREFIX
from test_release_upgrade import HASH_SETTINGS, Plant, install
from vm import CAN_SYNC, note_if_synced_is_not_judged

LAST = PREFIX / "packages-0.6.0"

pytestmark = pytest.mark.skipif(not (LAST / "complete").exists(),
                                reason="0.6.0's packages need a git clone with its history")


def install_in_guest(plant, release):
    """The VM has the host's package too."""
    settings = plant.vm.sh(HASH_SETTINGS)
    saved = plant.in_guest("calibration save")
    logged = [event["cause"] for event in plant.in_guest("events --last 0")]
    install(plant.vm, release)
    for role in ("guest", "host"):
        plant.assert_runs(role, release)
    plant.await_margin()
    assert plant.vm.sh(HASH_SETTINGS) == settings
    assert plant.in_guest("calibration show")["started_from"] >= saved["version"]
    assert [event["cause"] for event in plant.in_guest("events --last 0")][:len(logged)] == logged != []


def go_there_and_back(order, start, shared, monkeypatch):
    monkeypatch.setitem(RELEASES, "old", LAST)
    plant = Plant(start, shared)
    note_if_synced_is_not_judged()
    plant.await_margin()
    before = plant.judge.watch(1)
    for release in ("new", "old"):
        for step in order:
            step(plant, release)
            plant.await_margin()
            tally = plant.judge.watch(1)
            assert_undisturbed(tally if CAN_SYNC else tally | {"synced": tally["bounded"]}, before,
                               f"{step.__name__}, {release}")


def test_an_application_notices_nothing_if_the_host_goes_first(start, shared, monkeypatch):
    go_there_and_back((Plant.install_on_host, install_in_guest), start, shared, monkeypatch)
