"""From the last release to this one and back, with the packages and libvirt, under a running application."""

import hashlib
import json

import pytest

from image import PACKAGE_NAMES
from installing import image_with_dpkg, install
from libvirt_host import LIBVIRT, LibvirtHost
from releases import RELEASES, assert_undisturbed, needs_old_packages
from rig import extract_packages, unpack, wait_for
from vm import CAN_SYNC, Judge, make_post, note_if_synced_is_not_judged, start_relay

pytestmark = needs_old_packages

EDITS = {"guest": 'chrony_socket = "/run/chrony.cotime.sock"', "host": 'metrics = "127.0.0.1:9789"'}
SETTINGS = {"guest": "guest.toml", "host": "host.conf.d/metrics.toml"}
HASH_SETTINGS = "find /etc/cotime -type f | sort | xargs md5sum"


class Plant:
    """The VM has the host's package too, so that dpkg itself upgrades both."""

    def __init__(self, start, shared, release):
        self.files = {name: extract_packages(shared / name, *PACKAGE_NAMES, packages=packages)
                      for name, packages in RELEASES.items()}
        self.host = LibvirtHost(start, shared, "one", packages=RELEASES[release])
        self.host.take_vms_for_kvm()
        self.host.record_pass()
        self.host.start_daemon()
        post = make_post(shared / "post")
        image = image_with_dpkg(shared / "image", PACKAGE_NAMES)
        self.host.define_linux("press", image, post, mebibytes=1024)
        self.host.cotime("attach", "press")
        self.judge = Judge(self.host.start_on_its_clock, post)
        self.vm = self.host.boot("press")
        for role, line in EDITS.items():
            self.vm.write(f"/etc/cotime/{SETTINGS[role]}", line)
        install(self.vm, release)
        start_relay(self.vm)
        # It spins, and would take half of the one vCPU from dpkg.
        wait_for(lambda: self.vm.attempt("renice -n 10 -p $(pidof witness)")[1] == 0, 60, "application")
        self.judge.recovers(self.vm, "after its start", 60)
        note_if_synced_is_not_judged()
        self.await_margin()
        self.before = self.judge.watch(1)

    def hash_of(self, program, release):
        return hashlib.md5((self.files[release] / "usr/bin" / program).read_bytes()).hexdigest()

    def in_guest(self, command):
        return json.loads(self.vm.sh(f"cotime {command} --json 2>/dev/null"))

    def install_in_guest(self, release):
        settings = self.vm.sh(HASH_SETTINGS)
        saved = self.in_guest("calibration save")
        logged = [event["cause"] for event in self.in_guest("events --last 0")]
        install(self.vm, release)
        for role in ("guest", "host"):
            self.assert_runs(role, release)
        wait_for(lambda: self.vm.show("cotime-standby", "ActiveState") == "active", 60, "standby")
        assert "chrony" in self.await_margin()
        assert self.vm.sh(HASH_SETTINGS) == settings
        self.vm.sh("wget -q -O /dev/null http://127.0.0.1:9789/metrics; grep ^cotime: /etc/group")
        assert self.in_guest("calibration show")["started_from"] >= saved["version"]
        assert [event["cause"] for event in self.in_guest("events --last 0")][:len(logged)] == logged != []

    def assert_runs(self, role, release):
        wait_for(lambda: self.vm.show(f"cotime-{role}", "ActiveState") == "active", 60, f"cotime-{role}")
        program = self.vm.show(f"cotime-{role}", "MainPID")
        assert self.vm.sh(f"readlink /proc/{program}/exe") == f"/usr/bin/cotime-{role}"
        assert self.hash_of(f"cotime-{role}", release) in self.vm.sh(f"md5sum /proc/{program}/exe")
        assert self.vm.sh(f"cat /proc/{program}/cgroup") == f"0::/cotime.slice/cotime-{role}.service"

    def install_on_host(self, release):
        """Does what dpkg does. The other release's files lie beneath this one's."""
        files = self.files[release]
        layers = f"lowerdir={files}/usr:{unpack(*LIBVIRT)}/usr:/usr"
        self.host.run("mount", "-t", "overlay", "-o", layers, "overlay", "/usr")
        self.host.run("cp", "-R", f"{files}/etc/.", "/etc")
        self.host.take_vms_for_kvm()
        self.host.stop_daemon()
        self.host.start_daemon()
        assert self.host.run("md5sum", "/usr/bin/cotime").stdout.split()[0] == self.hash_of("cotime", release)

    def await_margin(self):
        """An emulated restart takes seconds."""
        def has_margin():
            status = self.in_guest("status")
            is_ready = status["oscillator"] == "shared" and status["since_last_sample_ns"] < 1e9 and (
                status["holdover_margin_ns"] > 20e9 or not CAN_SYNC)
            return is_ready and status

        return wait_for(has_margin, 120, "exchanges on a shared oscillator")

    def change(self, machine, release):
        """Judges every reading since the last change, or since the start."""
        {"host": self.install_on_host, "guest": self.install_in_guest}[machine](release)
        self.await_margin()
        tally = self.judge.tally()
        print(f"{machine} is {release}: {tally}")
        assert_undisturbed(tally if CAN_SYNC else tally | {"synced": tally["bounded"]}, self.before,
                           f"{machine} is {release}")
        [row] = self.host.cotime("vms")["vms"]
        assert (row["guest"], row["vouched"]) == ("press", True)


@pytest.mark.parametrize("first, then", [("old", "new"), ("new", "old")], ids=["upgrade", "way_back"])
def test_an_application_notices_nothing_if_the_host_goes_first(first, then, start, shared):
    plant = Plant(start, shared, first)
    plant.change("host", then)
    plant.change("guest", then)


@pytest.mark.parametrize("first, then", [("old", "new"), ("new", "old")], ids=["upgrade", "way_back"])
def test_an_application_notices_nothing_if_the_guest_goes_first(first, then, start, shared):
    plant = Plant(start, shared, first)
    plant.change("guest", then)
    plant.change("host", then)


def test_the_new_hook_restores_what_the_old_one_saved_and_reads_its_pass(start, shared):
    plant = Plant(start, shared, "old")
    with plant.judge.between_readings():
        plant.host.virsh("save", "press", shared / "saved")
    plant.install_on_host("new")
    plant.host.virsh("restore", "--paused", shared / "saved")
    plant.vm = plant.host.shell()
    plant.host.virsh("resume", "press")
    assert plant.judge.recovers(plant.vm, "after a restore")["epoch"] == plant.before["epoch"]
    assert plant.in_guest("status")["oscillator"] == "shared"
