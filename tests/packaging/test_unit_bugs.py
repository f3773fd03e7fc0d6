"""Known bugs of the agent's packaged unit, under Debian's systemd in an emulated VM."""

import pytest

from image import Image
from rig import daemon_command, wait_for
from vm import Vm, provision


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return Image(tmp_path_factory.mktemp("image")).pack()


@pytest.fixture
def vm(image, regions, start, tmp_path):
    start(daemon_command(regions, tmp_path))
    return Vm(start, image, tmp_path, *provision(regions, "pmem"))


def test_the_agent_cannot_write_outside_its_own_folders(vm):
    def writes(folder):
        vm.sh(f"echo 'state = \"{folder}\"' >/etc/cotime/guest.toml; systemctl restart cotime-guest")
        outcome = f"test -e {folder}/events.jsonl || cotime status --json | grep -q event_log"
        wait_for(lambda: vm.attempt(outcome)[1] == 0, 120, "log or shortfall")
        return vm.attempt(f"test -e {folder}")[1] == 0

    assert not writes("/var/elsewhere")
    assert not writes("/run/elsewhere")
    for loss in "rm -r /run/cotime", "mv /run/cotime /run/old; mkdir /run/cotime":
        vm.sh(loss)
        wait_for(lambda: vm.attempt("test -e /run/cotime/clock && cotime status")[1] == 0, 120, "new page")


def test_the_agent_writes_to_a_state_folder_that_was_replaced(vm):
    def has_store():
        return vm.attempt("test -s /var/lib/cotime/calibration.db")[1] == 0

    vm.sh("systemctl start cotime-guest")
    wait_for(lambda: vm.attempt("cotime calibration save")[1] == 0, 120, "save")
    vm.sh("rm /var/lib/cotime/calibration.db*")
    wait_for(has_store, 120, "repair")
    vm.sh("mv /var/lib/cotime /var/old; mkdir -p /var/lib/cotime")
    wait_for(has_store, 120, "repair")
