"""The roll-out guide's steps for finishing an upgrade, going back and removal, followed in a guest."""

import json

import pytest

from image import REAL_TIME_KERNEL
from releases import needs_old_packages
from rig import daemon_command, wait_for
from test_kept_release import APPLICATION
from test_release_upgrade import image_with_dpkg, install
from vm import WORKING_BOUND_NS, Vm, provision

pytestmark = needs_old_packages

PACKAGES = ("cotime-guest", "cotime-tools", "libcotime0", "python3-cotime")
UNITS = "/etc/systemd/system"
STATE_LINES = f"{UNITS}/cotime-guest.service.d/state.conf"
CONFIGURE_AFTER_0_6_0 = ("DPKG_MAINTSCRIPT_PACKAGE=cotime-guest "
                         "/var/lib/dpkg/info/cotime-guest.postinst configure 0.6.0")
CRASH = "kill -KILL $(systemctl show -P MainPID cotime-guest)"


def write(vm, path, *lines):
    vm.sh(f"mkdir -p $(dirname {path}); printf '%s\\n' {' '.join(map(json.dumps, lines))} >{path}")


def reboot(vm):
    """The image is in memory and would not outlast a reboot, so this does what one does."""
    vm.sh("systemctl stop cotime-guest; rm -r /run/cotime /run/cotime-kept /run/systemd/system/cotime*; "
          "systemd-tmpfiles --remove --boot cotime-kept.conf; "
          "systemctl daemon-reload; systemctl start cotime-guest")


def await_bound(vm):
    def has_bound():
        reading, status = vm.attempt("systemctl -q is-active cotime-guest && cotime now --json 2>/dev/null")
        return status == 0 and json.loads(reading)["error_ns"] < WORKING_BOUND_NS

    wait_for(has_bound, 120, "bound")


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return image_with_dpkg(tmp_path_factory.mktemp("image"), PACKAGES)


@pytest.fixture
def vm(image, regions, start, tmp_path):
    start(daemon_command(regions, tmp_path))
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), memory="1024M")
    write(vm, "/etc/cotime/guest.conf.d/emulated.toml", "pauses_are_marked = true")
    write(vm, "/etc/application.py", APPLICATION)
    return vm


def releases_that_applications_get(vm):
    """Each is "old", or for this release "True"."""
    write(vm, f"{UNITS}/sandboxed.service", "[Service]", "Type=oneshot",
          "ExecStartPre=cotime now", "ExecStart=python3 /etc/application.py",
          "StandardOutput=truncate:/tmp/sandboxed",
          "TemporaryFileSystem=/run", "BindPaths=/run/cotime")
    await_bound(vm)
    return {vm.sh(f"{way} 2>&1").split()[-1] for way in (
        "python3 /etc/application.py",
        "LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu python3 /etc/application.py",
        "systemctl start sandboxed; cat /tmp/sandboxed")}


def begin_upgrade(vm):
    install(vm, "old")
    await_bound(vm)
    install(vm, "new")


def test_every_application_gets_the_kept_release_until_the_command_that_finishes(vm):
    begin_upgrade(vm)
    vm.sh("rm /run/cotime/kept")  # As the loss of that folder does.
    write(vm, "/etc/lasting.py", APPLICATION,
          "import time; open('/run/opened', 'w').close(); time.sleep(999)")
    vm.sh("mkfifo /run/opened; python3 /etc/lasting.py >/dev/null 2>&1 &")
    vm.sh("cat /run/opened; systemctl restart cotime-guest")
    assert releases_that_applications_get(vm) == {"old"}

    write(vm, "/etc/cotime/guest.conf.d/wrong.toml", "misspelt = 1")
    vm.sh(CRASH)
    wait_for(lambda: "misspelt" in vm.sh("journalctl -u cotime-guest"), 60, "refusal of the earlier agent")
    vm.sh("rm /run/cotime-kept")  # As if a first try had been killed.
    vm.sh("systemctl stop cotime-guest; rm /etc/cotime/*/wrong.toml; /usr/libexec/cotime/finish-upgrade")
    assert releases_that_applications_get(vm) == {"True"}


def test_an_installation_that_a_reboot_has_interrupted_keeps_no_mixed_release(vm):
    install(vm, "old")
    vm.sh("/usr/bin/dpkg --force-depends --unpack /new/cotime-guest_*")
    reboot(vm)
    install(vm, "new")
    await_bound(vm)
    assert vm.sh("python3 /etc/application.py").split()[-1] == "True"


def test_after_the_way_back_a_controller_starts_and_a_moved_folder_is_written(vm):
    def saves():
        await_bound(vm)
        wait_for(lambda: vm.attempt("cotime calibration save")[1] == 0, 60, "save")

    controller = ("[Service]", "Type=oneshot", "ExecStart=python3 /etc/application.py")
    write(vm, f"{UNITS}/plc.service", *controller, "[Unit]", "Requires=cotime-wait.service")
    write(vm, "/etc/cotime/guest.conf.d/state.toml", 'state = "/srv/time"')
    write(vm, STATE_LINES, "[Service]", "ExecStartPre=-+/usr/libexec/cotime/state-folder %N /srv/time")
    vm.sh("mkdir -p /srv/time")
    install(vm, "new")
    saves()

    write(vm, f"{UNITS}/plc.service", *controller)
    vm.sh(f"echo ReadWritePaths=/srv/time >>{STATE_LINES}")
    assert "cotime-wait.service" in install(vm, "old")
    vm.sh("systemctl start plc")
    reboot(vm)
    saves()
    vm.sh("systemctl start plc")


def test_a_host_that_went_back_and_forward_has_its_deputy(start, tmp_path):
    image = image_with_dpkg(tmp_path / "image", ("cotime-host", "cotime-tools", "libcotime0"))
    host = Vm(start, image, tmp_path, memory="1024M")
    write(host, "/usr/local/sbin/sync", "#!/bin/sh", "cat /etc/apparmor.d/local/abstractions/* >/run/flushed")
    host.sh("chmod +x /usr/local/sbin/sync")
    install(host, "new")
    assert "cotime" in host.sh("cat /run/flushed")
    install(host, "old")
    install(host, "new")
    assert "/run/cotime-source" in host.sh("cat /proc/net/unix")


def test_a_restored_real_time_guest_shuts_down_after_the_removal(power_on, shared):
    host = power_on("one", days=0)
    image = image_with_dpkg(shared / "image", PACKAGES[:3], REAL_TIME_KERNEL)
    host.define_linux("press", image, None, mebibytes=1024)
    host.cotime("attach", "press")
    vm = host.boot("press")
    install(vm, "new")
    await_bound(vm)
    cache = "/sys/block/pmem0/queue/write_cache"
    vm.sh(f"echo 'write back' >{cache}; {CONFIGURE_AFTER_0_6_0}")
    assert vm.sh(f"cat {cache}") == "write through"
    host.virsh("save", "press", shared / "saved")
    host.virsh("restore", shared / "saved")
    host.cotime("detach", "press")
    vm = host.shell()
    vm.sh("ln -s /usr /run/cotime-kept")
    vm.sh(f"/usr/bin/dpkg --force-depends --purge {' '.join(PACKAGES[:3])} && test ! -e /run/cotime-kept")
    vm.send("systemctl poweroff")
    wait_for(lambda: host.virsh("domstate", "press").strip() == "shut off", 120, "end")
