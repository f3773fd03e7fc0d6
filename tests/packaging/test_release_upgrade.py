"""From 0.2.0 to this release, by the changelog's steps. This machine is the VM's host. The VM has the host's
package too, so that dpkg upgrades both."""

import base64
import json
import shutil
import time

from image import PACKAGE_NAMES, Image
from rig import LIBRARIES, PACKAGES, PREFIX, daemon_command, extract_packages, run, wait_for
from vm import CAN_SYNC, WORKING_BOUND_NS, Vm, provision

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
    vm.sh("application >/tmp/bounds &")
    wait_for(lambda: bound_ns(vm) <= (1000 if CAN_SYNC else WORKING_BOUND_NS), 120, "narrow bound")


def test_calibration_and_an_old_program_outlast_the_upgrade(regions, start, tmp_path):
    old = extract_packages(tmp_path / "old", *PACKAGE_NAMES, "libcotime-dev", packages=OLD_PACKAGES)
    as_old = {"LD_LIBRARY_PATH": old / LIBRARIES}
    run("cc", "-x", "c", "-", f"-I{old}/usr/include", f"-L{old}/{LIBRARIES}", "-lcotime",
        "-o", tmp_path / "application", input=APPLICATION)

    image = image_with_dpkg(tmp_path / "before")
    image.write("etc/cotime/host.toml", 'mode = "windows"\n')  # The VM has one CPU.
    shutil.copy(tmp_path / "application", image.root / "usr/bin")
    devices = json.loads(run(old / "usr/bin/cotime", "provision", "press", "--regions", regions, "--json",
                             env=as_old).stdout)["qemu"]
    daemon = start([old / "usr/bin/cotime-host", *daemon_command(regions, tmp_path)[1:]], env=as_old)
    vm = Vm(start, image.pack(), tmp_path, *devices, memory="1G")
    install(vm, "old")
    await_narrow_bound(vm)
    vm.sh("cotime calibration save; cotime provision lathe")

    # The host is upgraded, and then the guest.
    daemon.terminate()
    daemon.wait()
    daemon = start(daemon_command(regions, tmp_path))
    wait_for(lambda: bound_ns(vm) == UNBOUNDED, 10, "end of the old region")
    saved = json.loads(vm.sh("cotime calibration show --json"))
    install(vm, "new")
    assert vm.sh("cotime --version") != "cotime 0.2.0"
    vm.sh("systemctl -q is-active cotime-host && cotime provision lathe")
    vm.sh(f"grep -q cotime {APPARMOR_RULES}")
    assert "region version 1" in vm.sh("journalctl -u cotime-guest")
    time.sleep(2)
    assert bound_ns(vm) == UNBOUNDED, "the application that still runs has no bound"

    # The VM is shut down, attached and started. Its disk is an archive.
    disk = base64.b64decode(vm.sh("tar -C / -c var/lib/cotime | base64"))
    vm.sh(f"/usr/bin/dpkg --force-depends --purge cotime-host && ! grep cotime {APPARMOR_RULES}")
    vm.process.kill()
    vm.process.wait()
    daemon.terminate()
    daemon.wait()
    run(PREFIX / "bin/cotime", "provision", "press", "--remove", "--regions", regions)
    image = Image(tmp_path / "after")
    image.declare_pauses_marked()
    (tmp_path / "disk").write_bytes(disk)
    run("tar", "-C", image.root, "-xf", tmp_path / "disk")
    shutil.copy(tmp_path / "application", image.root / "usr/bin")
    vm = Vm(start, image.pack(), tmp_path, *provision(regions, "pmem"))
    start(daemon_command(regions, tmp_path / "after"))  # With no copy of its own.
    vm.sh("systemctl start cotime-guest; sleep 1")
    shown = json.loads(vm.sh("cotime calibration show --json"))
    assert all(shown[key] == saved[key] for key in ("version", "frequency_ppb", "asymmetry_ns", "host"))
    await_narrow_bound(vm)
    assert json.loads(vm.sh("cotime calibration save --json"))["version"] > saved["version"]
