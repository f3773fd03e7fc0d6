"""The host's log gives what really happened, and nothing that did not."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from logged_guests import boot_as_a_vm, ended, logged
from prerequisites import require_root
from rig import PREFIX, wait_for


class Host:
    """Its daemon has a /run of its own, with the hook's record of one VM's launch."""

    def __init__(self, plant):
        self.plant = plant
        self.address = plant.free_address()
        self.region = plant.regions / "guest-press"
        self.record = plant.folder / "run/cotime-vms/0.json"
        self.record.parent.mkdir(parents=True)
        self.start_daemon()
        boot_as_a_vm(plant)
        self.record.write_text(json.dumps({"region": str(self.region), "guest": "press", "ran": True,
                                           "inode": self.region.stat().st_ino}))

    def start_daemon(self):
        plant = self.plant
        plant.daemon = plant.start("unshare", "--mount", "sh", "-c", 'mount -n --bind "$0" /run && exec "$@"',
                                   plant.folder / "run", PREFIX / "bin/cotime-host", "--regions",
                                   plant.regions, "--state", plant.folder / "host", "--metrics", self.address)

    def causes(self):
        return [event["cause"] for event in logged(self.plant)]

    def has_series(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.address}/metrics", timeout=10) as reply:
            return 'cotime_guest_status{guest="press"}' in reply.read().decode()


@pytest.fixture
def host(plant):
    require_root()
    return Host(plant)


@pytest.mark.parametrize("unseen", ["daemon down", "paused"])
def test_a_launched_vm_whose_region_is_deleted_has_not_stopped(plant, host, unseen):
    if unseen == "paused":
        plant.agents["press"].send_signal(signal.SIGSTOP)
        host.region.unlink()
    else:
        plant.kill(plant.daemon)
        host.region.unlink()
        host.start_daemon()
    time.sleep(7)  # Longer than the daemon waits for a report.
    assert host.causes() == ["region_deleted"]
    plant.kill(plant.agents["press"])
    time.sleep(1)
    assert host.has_series()  # By the record alone.
    assert host.causes() == ["region_deleted"]
    host.record.unlink()
    wait_for(lambda: not host.has_series(), 20, "end of the series")
    wait_for(lambda: host.causes() == ["region_deleted", "guest_stopped"], 20, "line for the VM's end")


def test_a_vm_that_was_launched_with_a_blank_device_has_a_series(plant, host):
    plant.kill(plant.agents["press"])
    host.record.unlink()
    host.region.unlink()
    wait_for(lambda: not host.has_series(), 20, "end of the series")
    time.sleep(7)  # Longer than the daemon waits for a report.
    host.record.write_text(json.dumps({"region": str(host.region), "guest": "", "ran": True,
                                       "trouble": "No space left on device"}))
    wait_for(host.has_series, 20, "series")
    host.record.unlink()
    wait_for(lambda: not host.has_series(), 20, "end of the series")


def host_is_good(plant):
    command = [PREFIX / "bin/cotime", "audit", "--regions", plant.regions, "--since", "1s", "--json"]
    answer = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    return json.loads(answer)["verdict"] == "good"


@pytest.mark.parametrize("cause", ["blank device", "deletion in an outage"])
def test_a_host_is_not_good_while_a_vm_runs_without_a_region(plant, host, cause):
    plant.boot("lathe")
    plant.wait_for_logs()
    host.record.unlink()
    if cause == "blank device":
        plant.kill(plant.agents["press"])
        host.region.unlink()
        wait_for(lambda: host_is_good(plant), 20, "good host")
        host.record.write_text(json.dumps({"region": str(host.region), "guest": "", "ran": True}))
    else:
        plant.kill(plant.daemon)
        host.region.unlink()
        host.start_daemon()
    time.sleep(4)
    assert not host_is_good(plant)
    host.record.unlink(missing_ok=True)
    plant.kill(plant.agents["press"])
    wait_for(lambda: host_is_good(plant), 40, "good host")


def test_a_vm_that_the_hook_has_released_has_stopped(plant, host):
    plant.kill(plant.agents["press"])
    host.record.unlink()
    host.region.unlink()
    assert wait_for(host.causes, 20, "line") == ["guest_stopped"]
    assert not host.has_series()


def test_a_paused_vm_with_no_record_of_its_launch_has_not_stopped(plant, host):
    host.record.unlink()
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.let_a_round_fall_due()
    host.region.unlink()
    assert wait_for(host.causes, 20, "line") == ["region_deleted"]
    assert host.has_series()
    plant.kill(plant.agents["press"])
    wait_for(lambda: not host.has_series(), 20, "end of the series")


def test_a_command_that_is_held_up_makes_no_shutdown_a_deletion(plant, host):
    def is_caught_with_the_region():
        status.send_signal(signal.SIGSTOP)
        os.waitpid(status.pid, os.WUNTRACED)
        return str(host.region) in Path(f"/proc/{status.pid}/maps").read_text() or status.send_signal(
            signal.SIGCONT)

    host.record.unlink()
    plant.kill(plant.agents["press"])  # The command now waits for a heartbeat, with the region mapped.
    status = plant.start(PREFIX / "bin/cotime", "status", "--watch", "--interval", 0.1, "--regions",
                         plant.regions, stdout=subprocess.DEVNULL)
    wait_for(is_caught_with_the_region, 60, "visit")
    host.region.unlink()
    time.sleep(3.5)  # Longer than anybody else may have the region, and than the log's next look.
    plant.kill(status)
    wait_for(lambda: "guest_stopped" in host.causes(), 20, "stop")
    assert "region_deleted" not in host.causes()


def test_a_lower_steering_limit_is_a_change_of_the_reference(plant):
    def start_daemon(limit):
        plant.start_daemon("off", "--reference", "monotonic", "--steering-limit-ppm", limit)

    def dropouts():
        return plant.on_host("status")["guests"][0]["dropouts"]

    start_daemon(0.002)
    plant.boot("press", "--envelope-step-ppm", 0.01, "--envelope-ramp-ppm-per-s", 0.001)
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 3e9, 60, "margin")
    before = dropouts()
    plant.kill(plant.daemon)
    start_daemon(0.001)
    wait_for(lambda: dropouts() > before, 20, "dropout")
    assert ended(plant)[-1]["cause"] == "reference_broke"
