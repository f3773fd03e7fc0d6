"""The packaged units' sandboxes and state folders, under Debian's systemd in an emulated VM."""

import os
import re
import shlex

import pytest

from image import Image
from prerequisites import require_root
from rig import SOURCE, daemon_command, run, wait_for
from vm import Vm, provision

REPAIR_S = 15
COUNTED = ("-icount", "shift=0,sleep=off")
# The time of such a VM races ahead while it waits, so no flush may wait for this machine's disk.
DISK = "format=raw,if=virtio,cache=unsafe"
UNITS = [("cotime-guest", "/var/lib/cotime"), ("cotime-host", "/var/lib/cotime-host")]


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
    wait_for(has_store, REPAIR_S, "repair")
    vm.sh("touch /var/lib/cotime/restored; cp -a /var/lib/cotime /var/backup")
    vm.sh("mv /var/lib/cotime /var/old; sleep 6; cp -a /var/backup /var/lib/cotime")
    vm.sh("test -e /var/lib/cotime/restored && rm /var/lib/cotime/calibration.db*")
    wait_for(has_store, REPAIR_S, "repair")
    vm.sh("rm -r /var/lib/cotime")
    wait_for(has_store, REPAIR_S, "repair")


def restarts(vm, unit, seconds):
    """Whether the unit is active again that long after a crash, by the VM's count of instructions."""
    pid = vm.show(unit, "MainPID")
    vm.sh(f"kill -KILL {pid}; sleep {seconds}")
    return vm.show(unit, "ActiveState") == "active" and vm.show(unit, "MainPID") != pid


def waits_for_the_disk(vm, unit):
    children = f"$(grep -ls '^PPid:.{vm.show(unit, 'MainPID')}$' /proc/[0-9]*/status)"
    return vm.attempt(f"grep -qs '^State:.D' {children}")[1] == 0


def test_both_units_restart_their_programs_while_the_disk_is_frozen(image, regions, start, tmp_path):
    run("mkfs.ext4", "-q", tmp_path / "disk", "32M")
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), *COUNTED,
            "-drive", f"file={tmp_path}/disk,{DISK}")
    vm.sh("systemctl stop cotime-guest cotime-host; modprobe -a virtio_blk crc32c_generic ext4; sleep 1")
    vm.sh("mount -t ext4 /dev/vda /var && mkdir /var/lib /var/tmp")
    vm.sh("systemctl start cotime-guest cotime-host && cotime provision lathe && sleep 3")
    assert vm.sh("stat -c '%U %a' /var/lib/cotime /var/lib/cotime-host").split() == [
        "root", "755", "cotime", "700"]
    # With nothing stored, each program has something to write.
    vm.sh("systemctl stop cotime-guest cotime-host; rm -rf /var/lib/cotime*/* /dev/shm/cotime/*;"
          "touch /var/lib/cotime/calibration.db; fsfreeze --freeze /var")
    for unit in "cotime-guest", "cotime-host":
        vm.sh(f"timeout 5 systemctl start {unit} && sleep 3")
        assert waits_for_the_disk(vm, unit)
        for _ in range(2):
            assert restarts(vm, unit, 2.5), vm.sh(f"journalctl -u {unit} -n 20")


def test_the_agents_unit_restarts_it_while_its_folders_server_is_gone(image, regions, start, tmp_path):
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), *COUNTED)
    vm.sh("systemctl start cotime-guest && modprobe fuse && sleep 1")
    vm.sh("exec 3<>/dev/fuse && mount -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 hung "
          "/var/lib/cotime && { sleep 1000 & }")
    assert restarts(vm, "cotime-guest", 3)


@pytest.fixture
def vm_with_disk(image, regions, start, tmp_path):
    """Its /var is on ext4, and both units are stopped."""
    run("mkfs.ext4", "-q", tmp_path / "disk", "32M")
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), *COUNTED,
            "-drive", f"file={tmp_path}/disk,{DISK}")
    vm.sh("systemctl stop cotime-guest cotime-host; modprobe -a virtio_blk crc32c_generic ext4; sleep 1")
    vm.sh("mount -t ext4 /dev/vda /var && mkdir /var/lib /var/tmp")
    return vm


def test_the_daemon_is_back_in_time_after_a_hang_or_a_restart_beside_a_frozen_disk(vm_with_disk):
    def comes_back(fault):
        pid = vm.show("cotime-host", "MainPID")
        vm.sh(f"{fault}; sleep 3")
        return vm.show("cotime-host", "ActiveState") == "active" and vm.show("cotime-host", "MainPID") != pid

    vm = vm_with_disk
    faults = ("kill -STOP $(systemctl show --value -p MainPID cotime-host)",
              "systemctl restart --no-block cotime-host")
    vm.sh("systemctl start cotime-host")
    assert all(map(comes_back, faults))
    vm.sh("systemctl stop cotime-host; rm -rf /var/lib/cotime-host/*; fsfreeze --freeze /var")
    vm.sh("systemctl start cotime-host && cotime provision lathe")
    for fault in faults:
        vm.sh("sleep 3")
        assert waits_for_the_disk(vm, "cotime-host")
        assert comes_back(fault), vm.sh("journalctl -u cotime-host -n 20")


def test_the_agents_unit_starts_beside_a_disk_that_fails_or_is_missing(vm_with_disk):
    def starts():
        vm.attempt("systemctl stop cotime-guest; timeout 3 systemctl start cotime-guest")
        return vm.show("cotime-guest", "ActiveState") == "active"

    vm = vm_with_disk
    assert starts()
    vm.sh("modprobe fuse && sleep 1 && exec 3<>/dev/fuse && "
          "mount -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 broken /var/lib/cotime")
    beside_errors = starts()
    vm.sh("umount /var/lib/cotime && echo '/dev/vdz /var/lib/cotime ext4 nofail,x-systemd.device-timeout=1' "
          ">/etc/fstab && systemctl daemon-reload")
    without_device = starts()
    assert beside_errors and without_device


def test_the_agents_unit_starts_beside_a_disk_that_failed_after_a_refused_start(vm_with_disk):
    vm = vm_with_disk
    vm.sh("echo 'no_such_key = 1' >/etc/cotime/guest.toml")
    assert vm.attempt("systemctl start cotime-guest")[1] != 0
    vm.sh("systemctl stop cotime-guest.timer")
    wait_for(lambda: vm.show("cotime-guest", "ActiveState") == "failed", 60, "end of the last try")
    vm.sh("systemctl stop cotime-guest; rm /etc/cotime/guest.toml")
    vm.sh("modprobe fuse && sleep 1 && exec 3<>/dev/fuse && "
          "mount -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 broken /var/lib/cotime")
    vm.attempt("timeout 3 systemctl start cotime-guest")
    state = vm.show("cotime-guest", "ActiveState")
    assert state == "active"

    # As if the disk had begun to fail in mid-start.
    vm.sh("systemctl stop cotime-guest; ln -sT /var/lib/cotime /run/cotime-guest.state")
    vm.sh("timeout 3 systemctl start cotime-guest")


@pytest.mark.parametrize("side, user", [("guest", "root"), ("host", "cotime")])
def test_a_state_folder_that_is_moved_as_advised_may_fail_or_be_restored(vm_with_disk, side, user):
    def writes():
        return vm.attempt(f"for _ in $(seq {REPAIR_S}); do ls /var/moved | grep -q events && exit; "
                          "sleep 1; done; false")[1] == 0

    vm, unit = vm_with_disk, f"cotime-{side}"
    sample = (SOURCE / f"packaging/config/{side}.toml").read_text()
    advice = re.search(r"# +(.*)\n#state =", sample)[1].replace("FOLDER", "/var/moved")
    vm.sh(f"echo 'state = \"/var/moved\"' >/etc/cotime/{side}.toml")
    vm.sh(f"mkdir /var/moved && chown {user} /var/moved")
    vm.sh(f"mkdir /etc/systemd/system/{unit}.service.d && cd /etc/systemd/system/{unit}.service.d && "
          f"printf '[Service]\\n%s\\n' {shlex.quote(advice)} >moved.conf && systemctl daemon-reload")
    vm.sh("modprobe fuse && sleep 1 && exec 3<>/dev/fuse && "
          "mount -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 broken /var/moved")
    vm.sh(f"timeout 3 systemctl start {unit} && sleep 1 && umount /var/moved")
    assert writes()
    pid = vm.show(unit, "MainPID")
    vm.sh("mv /var/moved /var/old; cp -a /var/old /var/moved; sleep 8")
    assert vm.show(unit, "MainPID") != pid
    vm.sh(f"grep ' /var/moved rw' /proc/{vm.show(unit, 'MainPID')}/mountinfo")


def test_the_agent_writes_to_a_disk_that_was_read_only_at_its_start(vm_with_disk):
    def writes(mode):
        vm.sh(f"systemctl stop cotime-guest; rm -f /var/lib/cotime/*; mount -o remount,{mode} /var")
        vm.sh("systemctl start cotime-guest && sleep 1 && mount -o remount,rw /var")
        return vm.attempt(f"for _ in $(seq {REPAIR_S}); do test -e /var/lib/cotime/events.jsonl && exit; "
                          "sleep 1; done; false")[1] == 0

    vm = vm_with_disk
    assert writes("rw")
    after_read_only = writes("ro")
    assert after_read_only


def test_the_agents_unit_waits_for_no_device(vm_with_disk):
    def starts(*others):
        vm.sh("systemctl stop cotime-guest")
        vm.sh(f"systemctl start --no-block {' '.join(others)} cotime-guest; sleep 3")
        return vm.show("cotime-guest", "ActiveState") == "active"

    vm = vm_with_disk
    vm.sh("echo '/dev/vdz /var/lib/cotime ext4 nofail' >/etc/fstab && systemctl daemon-reload")
    assert starts()
    beside_mount = starts("var-lib-cotime.mount")
    assert beside_mount


def logs(vm, folder):
    return vm.attempt(f"for _ in $(seq {REPAIR_S}); do ls {folder} | grep -q events && exit; "
                      "sleep 1; done; false")[1] == 0


def may_write(vm, unit, folder):
    root = f"/proc/{vm.show(unit, 'MainPID')}/root"
    return vm.attempt(f"touch {root}{folder}/trial && rm {root}{folder}/trial")[1] == 0


@pytest.mark.parametrize("unit, folder", UNITS)
def test_nothing_is_stored_beneath_a_late_mount_and_it_is_used_when_it_comes(vm_with_disk, unit, folder):
    vm = vm_with_disk
    vm.sh(f"mkdir {folder} /var/disk && echo '/var/disk {folder} none bind,noauto' >/etc/fstab && "
          "systemctl daemon-reload")
    vm.sh(f"timeout 3 systemctl start {unit} && sleep 5")
    assert not may_write(vm, unit, folder) and vm.sh(f"ls -A {folder}") == ""
    pid = vm.show(unit, "MainPID")
    vm.sh(f"mount --bind /var/disk {folder} && sleep 3")
    successor = vm.show(unit, "MainPID")
    assert successor != pid
    assert logs(vm, "/var/disk") and not may_write(vm, unit, "/var/lib")
    vm.sh("sleep 5")
    assert vm.show(unit, "MainPID") == successor
    if unit == "cotime-guest":
        assert vm.sh("cotime events --last 0 --json").count("agent_started") == 2

    vm.sh(f"systemctl restart cotime-unmount@{unit}")
    assert vm.show(unit, "MainPID") == successor

    # As at a shutdown. The program's open files would fail the unmounting.
    mount = shlex.quote(vm.sh(f"systemd-escape --path --suffix=mount {folder}"))
    vm.sh(f"printf '[Unit]\\nConflicts=%s\\n' {mount}' {unit}.service cotime-unmount@{unit}.service' "
          ">/etc/systemd/system/end.target")
    vm.sh(f"systemctl start end.target && sleep 3 && ! grep {folder} /proc/mounts")


@pytest.mark.parametrize("unit, folder", UNITS)
def test_a_unit_starts_beside_a_silent_server_and_uses_the_folder_afterwards(vm_with_disk, unit, folder):
    vm = vm_with_disk
    vm.sh(f"mkdir {folder} && modprobe fuse && sleep 1")
    server = vm.sh("exec 3<>/dev/fuse && mount -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0,"
                   f"allow_other hung {folder} && {{ sleep 1000 & echo $!; }}")
    # As if it had fallen silent in the middle of the last start.
    vm.sh(f"ln -sT {folder} /run/{unit}.state && timeout 3 systemctl start {unit}")
    assert restarts(vm, unit, 3) and not may_write(vm, unit, "/var/lib")
    vm.sh(f"umount -l {folder} && kill {server}")
    assert logs(vm, folder)


@pytest.mark.parametrize("mounted", [False, True])
def test_a_folder_that_links_into_a_mount_is_given_only_once_that_has_come(tmp_path, mounted):
    """The script alone, with a /run of its own and a stand-in for systemctl."""
    require_root()
    disk, folder, generated = tmp_path / "disk", tmp_path / "state", tmp_path / "run/systemd/generator"
    disk.mkdir()
    folder.symlink_to(disk)
    generated.mkdir(parents=True)
    (generated / "disk.mount").write_text(f"[Mount]\nWhere={disk.resolve()}\n")
    systemctl = tmp_path / "systemctl"
    systemctl.write_text('#!/bin/sh\ncase $* in show*) echo inactive ;; '
                         f'*" disk.mount "*) exit {0 if mounted else 3} ;; esac\n')
    systemctl.chmod(0o755)
    (tmp_path / "run/trial.answered").write_text(f"{folder}\n")  # So a slow disk is no part of the case.
    run("unshare", "--mount", "sh", "-c", 'mount -n --bind "$0" /run && exec "$@"', tmp_path / "run",
        SOURCE / "packaging/systemd/state-folder", "trial", folder,
        env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}, timeout=60)
    assert (tmp_path / "run/trial.state").is_symlink() == mounted
