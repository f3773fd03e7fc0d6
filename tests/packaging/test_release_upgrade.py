"""From 0.5.0 to this release, with the packages and libvirt, under a running application."""

import hashlib
import json
import re
import shutil

import pytest

from image import PACKAGE_NAMES, STOCK_KERNEL, Image
from libvirt_host import LIBVIRT, LibvirtHost, domain
from releases import RELEASES, assert_undisturbed, needs_old_packages
from rig import LIBRARIES, WITH_BINDING, cotime, extract_packages, run, unpack, wait_for
from test_libvirt import open_regions
from test_definitions import with_arguments
from vm import CAN_SYNC, Judge, make_post, note_if_synced_is_not_judged, start_relay

pytestmark = needs_old_packages

APPARMOR_RULES = "/etc/apparmor.d/local/abstractions/libvirt-qemu"
EDITS = {"guest": 'chrony_socket = "/run/chrony.cotime.sock"', "host": 'metrics = "127.0.0.1:9789"'}
SETTINGS = {"guest": "guest.toml", "host": "host.conf.d/metrics.toml"}
HASH_SETTINGS = "find /etc/cotime -type f | sort | xargs md5sum"
TOOLS = ("dpkg", "dpkg-deb", "dpkg-query", "dpkg-split", "dpkg-trigger", "deb-systemd-helper",
         "deb-systemd-invoke", "find", "perl", "sed", "sh", "tar", "xargs")
LIST_MODULES = "import cotime, sys; print(*(vars(each).get('__file__') for each in sys.modules.values()))"


def image_with_dpkg(folder, names, kernel=STOCK_KERNEL, releases=RELEASES):
    image = Image(folder, packages=(), kernel=kernel)
    image.copy(*(f"usr/bin/{name}" for name in TOOLS),
               "sbin/ldconfig", "etc/ld.so.conf", "etc/ld.so.conf.d", "usr/share/dpkg",
               f"{LIBRARIES}/perl-base")
    image.write("var/lib/dpkg/status", "")
    if "python3-cotime" in names:
        files = run("/usr/bin/python3", "-c", LIST_MODULES, env=WITH_BINDING).stdout.split()
        image.copy("usr/bin/python3", *(file[1:].replace("encodings/__init__.py", "encodings")
                                        for file in files if file.startswith("/usr/lib/python3.")))
    for release, packages in releases.items():
        # The libraries that apt would bring are those that the unpacked programs link to.
        unpacked = extract_packages(image.root / "usr/unpacked", *PACKAGE_NAMES, packages=packages)
        image.add_libraries()
        shutil.rmtree(unpacked)
        (image.root / release).mkdir()
        for name in names:
            shutil.copy(*packages.glob(f"{name}_*.deb"), image.root / release)
    (image.root / LIBRARIES / "libcotime.so.0").unlink(missing_ok=True)
    return image.pack()


def install(vm, release):
    """The shell gives dpkg no terminal and no input, so a question would fail it."""
    return vm.sh(f"/usr/bin/dpkg --force-depends --install /{release}/*.deb 2>&1")


class Plant:
    """Set up as 0.5.0's guide says. The VM has the host's package too, so that dpkg itself upgrades both."""

    def __init__(self, start, shared, names=PACKAGE_NAMES):
        self.files = {release: extract_packages(shared / release, *PACKAGE_NAMES, packages=packages)
                      for release, packages in RELEASES.items()}
        self.host = LibvirtHost(start, shared, "one", packages=RELEASES["old"])
        self.host.take_vms_for_kvm()
        self.host.record_pass()
        self.host.start_daemon()
        post = make_post(shared / "post")
        self.host.define_linux("press", image_with_dpkg(shared / "image", names), post, mebibytes=1024)
        self.host.cotime("attach", "press")
        self.judge = Judge(self.host.start_on_its_clock, post)
        self.vm = self.host.boot("press")
        self.vm.sh("mkdir -p /etc/cotime/host.conf.d")
        for role, line in EDITS.items():
            self.vm.sh(f"echo '{line}' >/etc/cotime/{SETTINGS[role]}")
        install(self.vm, "old")
        self.start_application()

    def start_application(self):
        start_relay(self.vm)
        # It spins, and would take half of the one vCPU from dpkg.
        wait_for(lambda: self.vm.attempt("renice -n 10 -p $(pidof witness)")[1] == 0, 60, "application")
        self.judge.recovers(self.vm, "after its start", 60)

    def hash_of(self, program, release):
        return hashlib.md5((self.files[release] / "usr/bin" / program).read_bytes()).hexdigest()

    def in_guest(self, command):
        return json.loads(self.vm.sh(f"cotime {command} --json 2>/dev/null"))

    def install_beside_agent(self, release):
        agent = self.vm.show("cotime-guest", "MainPID")
        assert "the earlier agent goes on serving" in install(self.vm, release)
        assert self.vm.show("cotime-guest", "MainPID") == agent

    def install_in_guest(self, release):
        settings = self.vm.sh(HASH_SETTINGS)
        self.install_beside_agent(release)
        self.assert_runs("host", release)
        assert self.vm.sh(HASH_SETTINGS) == settings
        self.vm.sh("wget -q -O /dev/null http://127.0.0.1:9789/metrics; grep ^cotime: /etc/group")

    def assert_runs(self, role, release):
        wait_for(lambda: self.vm.show(f"cotime-{role}", "ActiveState") == "active", 60, f"cotime-{role}")
        program = self.vm.show(f"cotime-{role}", "MainPID")
        assert self.vm.sh(f"readlink /proc/{program}/exe") == f"/usr/bin/cotime-{role}"
        assert self.hash_of(f"cotime-{role}", release) in self.vm.sh(f"md5sum /proc/{program}/exe")
        assert self.vm.sh(f"cat /proc/{program}/cgroup") == f"0::/cotime.slice/cotime-{role}.service"

    def finish_upgrade(self):
        saved = self.in_guest("calibration save")
        logged = self.in_guest("events --last 0")
        self.vm.sh("/usr/libexec/cotime/finish-upgrade")
        self.assert_runs("guest", "new")
        self.await_margin()
        assert "chrony" in self.in_guest("status")
        assert self.in_guest("calibration show")["started_from"] >= saved["version"]
        found = self.in_guest("events --last 0")
        assert [event["cause"] for event in found[:len(logged)]] == [event["cause"] for event in logged] != []

    def install_on_host(self, release):
        """Does what dpkg does. The old release's files lie beneath the new one's."""
        files = self.files[release]
        layers = f"lowerdir={files}/usr:{unpack(*LIBVIRT)}/usr:/usr"
        self.host.run(*(["umount", "--lazy"] if release == "old" else
                        ["mount", "-t", "overlay", "-o", layers, "overlay"]), "/usr")
        self.host.run("cp", "-R", f"{files}/etc/.", "/etc")
        self.host.take_vms_for_kvm()
        self.host.stop_daemon()
        self.host.start_daemon()
        assert self.host.run("md5sum", "/usr/bin/cotime").stdout.split()[0] == self.hash_of("cotime", release)

    def await_margin(self):
        """An emulated restart takes seconds."""
        def has_margin():
            status = self.in_guest("status")
            return status["oscillator"] == "shared" and status["since_last_sample_ns"] < 1e9 and (
                status["holdover_margin_ns"] > 20e9 or not CAN_SYNC)

        wait_for(has_margin, 120, "exchanges on a shared oscillator")


@pytest.mark.parametrize("order", [("host", "guest"), ("guest", "host")], ids="_then_".join)
def test_an_application_notices_nothing_until_the_operator_finishes_the_upgrade(order, start, shared):
    plant = Plant(start, shared)
    steps = {"host": plant.install_on_host, "guest": plant.install_in_guest}
    note_if_synced_is_not_judged()
    plant.await_margin()
    before = plant.judge.watch(1)
    for machine, release in [*((machine, "new") for machine in order), ("host", "old")]:
        steps[machine](release)
        plant.await_margin()
        tally = plant.judge.tally()
        print(f"{machine} is {release}: {tally}")
        if not CAN_SYNC:
            tally["synced"] = tally["bounded"]
        assert_undisturbed(tally, before, f"{machine} is {release}")
        [row] = plant.host.cotime("vms")["vms"]
        assert (row["guest"], row["vouched"]) == ("press", True)

    # The new hook takes a VM that the old release saved, and reads the pass that it stored.
    with plant.judge.between_readings():
        plant.host.virsh("save", "press", shared / "saved")
    plant.install_on_host("new")
    plant.host.virsh("restore", "--paused", shared / "saved")
    plant.vm = plant.host.shell()
    plant.host.virsh("resume", "press")
    assert plant.judge.recovers(plant.vm, "after a restore")["epoch"] == before["epoch"]
    assert plant.in_guest("status")["oscillator"] == "shared"

    plant.finish_upgrade()
    assert plant.judge.watch(1)["bounded"] == 0, "the application still has the earlier library"
    assert plant.in_guest("now")["error_ns"] < 2**63 - 1

    # From then on an upgrade restarts the agent, as no application notices that.
    agent = plant.vm.show("cotime-guest", "MainPID")
    assert "earlier agent" not in install(plant.vm, "new")
    assert plant.vm.show("cotime-guest", "MainPID") not in (agent, "0")
    plant.vm.sh(f"grep -q cotime {APPARMOR_RULES}")
    plant.vm.sh(f"/usr/bin/dpkg --force-depends --purge cotime-host && ! grep cotime {APPARMOR_RULES}")


def test_the_old_release_starts_and_detaches_a_vm_that_this_one_attached(start, shared):
    host = LibvirtHost(start, shared, "one", packages=RELEASES["old"])
    (shared / "press.xml").write_text(domain("press"))
    cotime("attach", "--xml", shared / "press.xml")
    host.virsh("define", shared / "press.xml")
    for command in (None, "attach", "detach"):
        if command:
            host.cotime(command, "press")
        host.virsh("start", "press")
        assert open_regions(host, "press") == ([] if command == "detach" else ["press"])
        host.virsh("destroy", "press")


def detached_by_the_old_release(folder, extra, carrier="pmem"):
    old = extract_packages(folder / "old", *PACKAGE_NAMES, packages=RELEASES["old"])
    (file := folder / "press.xml").write_text(domain("press", extra=extra))
    cotime("attach", "--xml", file, "--carrier", carrier)
    run(old / "usr/bin/cotime", "detach", "--xml", file, env={"LD_LIBRARY_PATH": old / LIBRARIES})
    return file.read_text()


@pytest.mark.parametrize("carrier", ["pmem", "ivshmem"])
@pytest.mark.parametrize("own", [[], ["-global", "a.b=1"]], ids=["alone", "beside_the_users"])
def test_and_leaves_nothing_of_it_behind(tmp_path, own, carrier):
    text = detached_by_the_old_release(tmp_path, with_arguments(*own) if own else "", carrier)
    assert re.findall("<qemu:arg value='(.*?)'", text) == own and "cotime" not in text


def test_and_leaves_the_users_own_room_as_it_was(tmp_path):
    text = detached_by_the_old_release(tmp_path, "<maxMemory slots='4'>8388608</maxMemory>")
    assert ">8388608<" in text
