"""The roll-out guide's steps for an upgrade, the way back and removal, followed in an emulated VM."""

import json

import pytest

from image import REAL_TIME_KERNEL
from installing import image_with_dpkg, install
from releases import needs_old_packages
from rig import daemon_command, wait_for
from vm import WORKING_BOUND_NS, Vm, await_bound, provision

pytestmark = needs_old_packages

PACKAGES = ("cotime-guest", "cotime-tools", "libcotime0", "python3-cotime")
UNITS = "/etc/systemd/system"
APPARMOR_RULES = "/etc/apparmor.d/local/abstractions/libvirt-qemu"
APPLICATION = "import cotime; clock = cotime.Clock(); print(clock.now().error_ns < 10**6, clock.is_member())"
STANDBYS_TRACES = ("find /etc/systemd /usr/lib/systemd /var/lib/systemd -name 'cotime-standby*'; "
                   "grep -ls -e '--stand[b]y' /proc/[0-9]*/cmdline; true")
SLEEP_HOOK = "/lib/systemd/system-sleep/cotime-host"


@pytest.fixture
def vm(regions, start, tmp_path):
    start(daemon_command(regions, tmp_path))
    image = image_with_dpkg(tmp_path / "image", PACKAGES)
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), memory="1024M")
    vm.write("/etc/cotime/guest.conf.d/emulated.toml", "pauses_are_marked = true")
    vm.write("/etc/application.py", APPLICATION)
    return vm


def test_a_controller_starts_and_a_moved_folder_is_written_after_each_change_of_release(vm):
    vm.write(f"{UNITS}/plc.service", "[Service]", "Type=oneshot", "ExecStart=python3 /etc/application.py",
             "TemporaryFileSystem=/run", "BindPaths=/run/cotime")
    vm.write("/etc/cotime/guest.conf.d/state.toml", 'state = "/srv/time"')
    vm.write(f"{UNITS}/cotime-guest.service.d/state.conf", "[Service]",
             "ExecStartPre=-+/usr/libexec/cotime/state-folder %N /srv/time")
    vm.sh("mkdir -p /srv/time")
    for release in ("old", "new", "old"):
        install(vm, release)
        await_bound(vm)
        wait_for(lambda: vm.attempt("cotime calibration save")[1] == 0, 60, "save")
        vm.sh("systemctl start plc")
        assert vm.sh("python3 /etc/application.py") == "True True"
        assert vm.sh("su nobody -c 'python3 /etc/application.py'") == "True False"


def pid_of(host, unit):
    return host.show(f"cotime-{unit}", "MainPID")


def await_both(host):
    """Each runs the installed program, and the standby has heard from a daemon."""
    def both_work():
        return host.attempt("systemctl -q is-active cotime-host && "
                            f"journalctl _PID={pid_of(host, 'standby')} | grep 'standing by'")[1] == 0

    wait_for(both_work, 120, "daemon and standby")
    for unit in ("host", "standby"):
        assert host.sh(f"readlink /proc/{pid_of(host, unit)}/exe") == "/usr/bin/cotime-host"


def await_guests_bound(host, has_one=True):
    """One that rests on an exchange of the last second."""
    def is_so():
        status = json.loads(host.attempt("cotime status --clock /tmp/clock --json 2>/dev/null")[0] or "{}")
        error_ns = status.get("error_ns") or WORKING_BOUND_NS
        return (error_ns < WORKING_BOUND_NS and status["since_last_sample_ns"] < 1e9) == has_one

    wait_for(is_so, 120, "change of the guest's bound")


def goes_back_to_the_last_release_and_returns(host):
    """With the settings of the guide to cells."""
    def has_both_sockets():
        sockets = host.sh("cat /proc/net/unix").split()
        return "/run/cotime-source" in sockets and "/run/cotime-source-chronyd" in sockets

    host.write("/etc/cotime/host.conf.d/cell.toml", "may_change_epoch = true", "steering_limit_ppm = 10")
    assert "cotime:" not in install(host, "old")
    await_both(host)
    assert has_both_sockets()

    earlier = pid_of(host, "host")
    host.write("/etc/cotime/host.conf.d/wrong.toml", "nonsense = 1")
    host.sh("systemctl stop cotime-standby")
    assert "the earlier daemon goes on serving" in install(host, "new")
    assert pid_of(host, "host") == earlier
    host.sh("systemctl stop cotime-standby; rm /etc/cotime/host.conf.d/wrong.toml")
    install(host, "new")
    await_both(host)
    assert has_both_sockets()


def keeps_its_standby_while_the_new_daemon_fails(host):
    earlier = pid_of(host, "standby")
    host.write(f"{UNITS}/cotime-host.service.d/broken.conf",
               "[Service]", "ExecStart=", "ExecStart=/bin/false")
    assert "the earlier standby goes on serving" in install(host, "new")
    assert pid_of(host, "standby") == earlier
    host.sh("sleep 2; ! systemctl -q is-active cotime-host")
    await_guests_bound(host)

    host.sh(f"{SLEEP_HOOK} pre")
    await_guests_bound(host, False)
    host.sh(f"{SLEEP_HOOK} post; rm -r {UNITS}/cotime-host.service.d; systemctl daemon-reload")
    await_guests_bound(host)


def restarts_one_after_the_other(host):
    def moment(unit, name):
        return int(host.show(f"cotime-{unit}", f"{name}TimestampMonotonic"))

    install(host, "new")
    assert moment("host", "ActiveEnter") < moment("standby", "ActiveExit") < moment("standby", "ActiveEnter")
    await_both(host)


def tries_the_new_release_though_it_does_without_a_standby(host):
    host.sh("systemctl disable --now cotime-standby")
    earlier = pid_of(host, "host")
    host.write("/etc/cotime/host.conf.d/wrong.toml", "nonsense = 1")
    assert "the earlier daemon goes on serving" in install(host, "new")
    assert pid_of(host, "host") == earlier
    host.sh("rm /etc/cotime/host.conf.d/wrong.toml")
    assert "cotime:" not in install(host, "new")
    assert pid_of(host, "host") not in (earlier, "0")
    host.sh("sleep 2; ! systemctl -q is-active cotime-standby && ! systemctl -q is-enabled cotime-standby")
    host.sh("systemctl enable --now cotime-standby")


def test_a_host_has_its_standby_its_deputy_and_its_apparmor_line_until_the_purge(start, tmp_path):
    """The VM's time is its count of instructions, so that no stall of this machine trips a watchdog."""
    image = image_with_dpkg(tmp_path / "image", ("cotime-host", "cotime-tools", "libcotime0"))
    host = Vm(start, image, tmp_path, "-icount", "shift=0,sleep=off", memory="1024M")
    host.write("/usr/local/sbin/sync", "#!/bin/sh", f"cat {APPARMOR_RULES} >/run/flushed")
    host.sh("chmod +x /usr/local/sbin/sync")
    install(host, "new")
    assert "cotime" in host.sh("cat /run/flushed")
    await_both(host)
    goes_back_to_the_last_release_and_returns(host)

    host.sh("/usr/libexec/cotime/cotime-guest --regions /dev/shm/cotime --name press --clock /tmp/clock "
            "--state /tmp/state --sync-hz 16 >/dev/null 2>&1 &")
    await_guests_bound(host)
    keeps_its_standby_while_the_new_daemon_fails(host)
    restarts_one_after_the_other(host)
    tries_the_new_release_though_it_does_without_a_standby(host)

    host.sh(f"grep -q cotime {APPARMOR_RULES}")
    host.sh("/usr/bin/dpkg --force-depends --remove cotime-host && ! pidof cotime-host")
    host.sh(f"/usr/bin/dpkg --force-depends --purge cotime-host && ! grep cotime {APPARMOR_RULES}")
    assert not host.sh(STANDBYS_TRACES)


def test_a_restored_real_time_guest_shuts_down_after_the_removal(power_on, shared):
    host = power_on("one", days=0)
    image = image_with_dpkg(shared / "image", PACKAGES[:3], REAL_TIME_KERNEL)
    host.define_linux("press", image, None, mebibytes=1024)
    host.cotime("attach", "press")
    vm = host.boot("press")
    install(vm, "new")
    await_bound(vm)
    assert vm.sh("cat /sys/block/pmem0/queue/write_cache") == "write through"
    host.virsh("save", "press", shared / "saved")
    host.virsh("restore", shared / "saved")
    host.cotime("detach", "press")
    vm = host.shell()
    vm.sh(f"/usr/bin/dpkg --force-depends --purge {' '.join(PACKAGES[:3])}")
    vm.send("systemctl poweroff")
    wait_for(lambda: host.virsh("domstate", "press").strip() == "shut off", 120, "end")
