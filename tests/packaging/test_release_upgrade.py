"""From 0.2.0 to this release, by the changelog's steps, on a host with libvirt."""

import base64
import json
import shutil

import pytest

from image import PACKAGE_NAMES, Image
from libvirt_host import LibvirtHost
from rig import LIBRARIES, PACKAGES, PREFIX, extract_packages, run, wait_for
from vm import CAN_SYNC, WORKING_BOUND_NS, make_post

OLD_PACKAGES = PREFIX / "packages-0.2.0"
APPLICATION = """
#include <cotime.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  cotime_clock *clock;
  if (cotime_open(NULL, &clock) != 0) return 1;
  for (;; usleep(100000)) {
    printf("%lld\\n", (long long)cotime_now(clock).error_ns);
    fflush(stdout);
  }
}
"""
APPARMOR_RULES = "/etc/apparmor.d/local/abstractions/libvirt-qemu"
UNBOUNDED = 2**63 - 1

pytestmark = pytest.mark.skipif(not (OLD_PACKAGES / "complete").exists(),
                                reason="0.2.0's packages can be built only in a git clone with its history")


def image_with_dpkg(folder):
    image = Image(folder, packages=())
    image.copy(*(f"usr/bin/{name}" for name in ("dpkg", "dpkg-deb", "dpkg-split", "dpkg-trigger", "tar",
                                                "perl", "deb-systemd-helper", "deb-systemd-invoke")),
               "sbin/ldconfig", "usr/share/dpkg", f"{LIBRARIES}/perl-base")
    image.write("var/lib/dpkg/status", "")
    for release, packages in (("old", OLD_PACKAGES), ("new", PACKAGES)):
        # The libraries that apt would bring are those that the unpacked programs link to.
        unpacked = extract_packages(image.root / "usr/unpacked", *PACKAGE_NAMES, packages=packages)
        image.add_libraries()
        shutil.rmtree(unpacked)
        (image.root / release).mkdir()
        for name in PACKAGE_NAMES:
            shutil.copy(*packages.glob(f"{name}_*.deb"), image.root / release)
    (image.root / LIBRARIES / "libcotime.so.0").unlink(missing_ok=True)
    return image


def install(vm, release):
    vm.sh(f"/usr/bin/dpkg --force-depends --force-confold --install /{release}/*.deb")


def bound_ns(vm):
    return int(vm.sh("sleep 0.3; tail -n 1 /tmp/bounds") or UNBOUNDED)


def await_narrow_bound(vm):
    wait_for(lambda: vm.attempt("test -e /run/cotime/clock")[1] == 0, 120, "clock page")
    vm.sh("application >/tmp/bounds &")
    wait_for(lambda: bound_ns(vm) <= (1000 if CAN_SYNC else WORKING_BOUND_NS), 120, "narrow bound")


@pytest.fixture(scope="module")
def application(tmp_path_factory):
    """Built against 0.2.0."""
    old = tmp_path_factory.mktemp("old")
    extract_packages(old, "libcotime0", "libcotime-dev", packages=OLD_PACKAGES)
    run("cc", "-x", "c", "-", f"-I{old}/usr/include", f"-L{old}/{LIBRARIES}", "-lcotime",
        "-o", old / "application", input=APPLICATION)
    return old / "application"


@pytest.fixture
def host(start, shared):
    host = LibvirtHost(start, shared, "one", packages=OLD_PACKAGES)
    host.start_daemon()
    return host


@pytest.fixture
def vm(host, application, shared):
    """Set up as 0.2.0's guide says, with the application running."""
    image = image_with_dpkg(shared / "image")
    image.write("etc/cotime/host.toml", 'mode = "windows"\n')  # The VM has one CPU.
    shutil.copy(application, image.root / "usr/bin")
    devices = host.cotime("provision", "press", "--group", "libvirt-qemu")["libvirt"]
    host.define_linux("press", image.pack(), make_post(shared / "post"), mebibytes=1024, devices=devices)
    vm = host.boot("press")
    install(vm, "old")
    await_narrow_bound(vm)
    return vm


def test_calibration_and_an_old_program_outlast_the_upgrade(host, vm, application, shared):
    vm.sh("cotime provision lathe")
    acknowledged = json.loads(vm.sh("cotime calibration save --json"))

    # 1. The host.
    host.upgrade()
    host.take_vms_for_kvm()
    wait_for(lambda: bound_ns(vm) == UNBOUNDED, 10, "end of the old region")
    saved = json.loads(vm.sh("cotime calibration show --json"))
    assert "ut the VM down" in host.cotime("vms")["vms"][0]["trouble"]

    # 2. The guest, which has the host's package too, so that dpkg itself upgrades both.
    install(vm, "new")
    assert vm.sh("cotime --version") != "cotime 0.2.0"
    vm.sh("systemctl -q is-active cotime-host && cotime provision lathe")
    vm.sh(f"grep -q cotime {APPARMOR_RULES}")
    assert "region version 1" in vm.sh("journalctl -u cotime-guest")
    assert bound_ns(vm) == UNBOUNDED, "the application that still runs has no bound"
    vm.sh(f"/usr/bin/dpkg --force-depends --purge cotime-host && ! grep cotime {APPARMOR_RULES}")

    # 3. The VM is attached, shut down and started. Its next image has the new packages and its state.
    assert host.cotime("attach", "press")["restart_needed"]
    disk = base64.b64decode(vm.sh("tar -C / -c var/lib/cotime | base64"))
    host.virsh("destroy", "press")
    shutil.rmtree(shared / "image")
    image = Image(shared / "image")
    (shared / "disk").write_bytes(disk)
    run("tar", "-C", image.root, "-xf", shared / "disk")
    shutil.copy(application, image.root / "usr/bin")
    image.pack()
    vm = host.boot("press")
    # At once, since the agent saves a newer record after 2 s of SYNCED.
    shown = json.loads(vm.sh("systemctl start cotime-guest && cotime calibration show --json"))
    assert all(shown[key] == saved[key] for key in ("version", "frequency_ppb", "asymmetry_ns", "host"))
    await_narrow_bound(vm)
    newer = json.loads(vm.sh("cotime calibration save --json"))
    assert newer["version"] > newer["started_from"] == saved["version"]
    assert saved["version"] >= acknowledged["version"]
    # A record that the agent saved by itself, just as the old daemon stopped, may be in its copy alone.
    assert newer["notes"] == [] or saved["version"] > acknowledged["version"], "a copy needed the other"
    assert [(row["guest"], row["vouched"]) for row in host.cotime("vms")["vms"]] == [("press", True)]


def test_a_guest_that_is_upgraded_before_its_host_refuses_and_leaves_no_bound(vm):
    install(vm, "new")
    assert "region version 1" in vm.sh("journalctl -u cotime-guest")
    assert bound_ns(vm) == UNBOUNDED
    output, status = vm.attempt("cotime now 2>&1")
    assert status != 0 and "version" in output
