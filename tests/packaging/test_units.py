"""The packaged units under Debian's systemd, in emulated VMs."""

import signal
import time

import pytest

from image import Image
from rig import daemon_command, wait_for
from vm import Vm, provision


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return Image(tmp_path_factory.mktemp("image")).pack()


def test_the_units_bring_back_a_crashed_or_hung_program(image, regions, start, tmp_path):
    """The VM's time is its count of instructions, one a nanosecond, whatever this machine's speed or load."""

    def seconds_to_return(unit, action, wait):
        before, back = vm.sh(
            f"pid=$(systemctl show --value -p MainPID {unit}); cut -d ' ' -f 1 /proc/uptime; {action};"
            f"sleep {wait}; systemctl -q is-active {unit} &&"
            f"systemctl show --value -p ActiveEnterTimestampMonotonic {unit}").split()
        seconds = int(back) / 1e6 - float(before)
        print(f"{unit}: {action}: back in {seconds:.3f} s")
        assert seconds > 0, "it was not restarted"
        return seconds

    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), "-icount", "shift=0,sleep=off")
    vm.sh("systemctl start cotime-host; cotime provision lathe")
    vm.sh("sleep 1; wget -q -O - http://127.0.0.1:9788/metrics | grep -q lathe")

    shared = "/dev/shm/cotime/ring /dev/shm/cotime/guest-*"
    for unit, files in (("cotime-standby", shared), ("cotime-host", shared),
                        ("cotime-guest", "/run/cotime/clock")):
        vm.sh(f"systemctl start {unit}; sleep 3")
        assert vm.show(unit, "NRestarts") == "0"
        assert (vm.show("cotime-set-back.timer", "ActiveState") == "active") == (unit == "cotime-guest")
        inodes = vm.sh(f"ls -i {files}")
        # More crashes than systemd tolerates by default.
        for _ in range(6):
            assert seconds_to_return(unit, "kill -KILL $pid", 0.5) < 0.4
        assert seconds_to_return(unit, "kill -HUP $pid", 0.5) < 0.4
        assert seconds_to_return(unit, "kill -STOP $pid", 2.5) < 2.5
        assert seconds_to_return(unit, f"systemctl restart {unit}", 0) < 0.4
        assert vm.sh(f"ls -i {files}") == inodes
        assert vm.sh(f"grep CapEff /proc/{vm.show(unit, 'MainPID')}/status").endswith("0" * 16)
        vm.sh(f"systemctl stop {unit}")

    vm.sh("echo 'nonsense = 1' >/etc/cotime/host.toml; ! systemctl start cotime-host; sleep 3")
    assert 2 <= int(vm.sh("journalctl -u cotime-host | grep -c nonsense")) <= 4
    assert vm.show("cotime-guest", "ActiveState") == "inactive", "a unit that was stopped stays so"
    vm.sh("! systemctl start cotime-standby; : >/etc/cotime/host.toml; sleep 2")
    assert vm.sh("systemctl is-active cotime-host cotime-standby").split() == ["active", "active"]


def test_the_daemon_outlasts_its_cpu_and_its_vms_and_shares_its_settings(image, start, tmp_path):
    vm = Vm(start, image, tmp_path, "-smp", "2")
    vm.sh("cd /etc/cotime; echo 'cpu = 1' >host.toml; chgrp cotime host.toml; chmod 640 host.toml;"
          "echo 0 >/sys/devices/system/cpu/cpu1/online; systemctl start cotime-host")
    assert "virt-guest-shutdown.target" in vm.show("cotime-host", "Before")
    vm.sh("systemctl start cotime-source")
    look = "grep -w 'Groups:.*900' /proc/$(systemctl show -P MainPID cotime-source)/status"
    wait_for(lambda: vm.attempt(look)[1] == 0, 30, "deputy in the group")


def start_as_a_node(vm):
    vm.write("/etc/cotime/guest.conf.d/node.toml", 'regions = "/dev/shm/cotime"', 'name = "node"')
    vm.write("/etc/systemd/system/cotime-guest.service.d/node.conf", "[Service]", "User=cotime")
    vm.sh("systemctl daemon-reload; systemctl start cotime-host; systemctl start cotime-standby cotime-guest")


def test_guests_are_served_until_the_last_of_them_has_stopped_at_a_shutdown(image, start, tmp_path):
    """Each unit takes a while to stop. One stands in for a manager of VMs that has no order with cotime."""
    vm = Vm(start, image, tmp_path, "-icount", "shift=0,sleep=off")
    vm.sh("echo 'sleep $2; echo $1 finds $(systemctl is-active cotime-standby) $(cotime status --json "
          "--clock /run/cotime/clock | grep -o served_by.:.[a-z]*)' >/etc/stop")
    units = {"controller": ("cotime-guest.service", 6), "manager": ("", 15)}
    for name, (after, seconds) in units.items():
        vm.write(f"/etc/systemd/system/{name}.service", "[Unit]", f"After={after}", "[Service]",
                 "ExecStart=/bin/sleep 100000", f"ExecStop=/bin/sh /etc/stop {name} {seconds}",
                 "StandardOutput=file:/dev/console")
    start_as_a_node(vm)
    vm.sh(f"systemctl start {' '.join(units)}; sleep 3")
    vm.send("systemctl poweroff")
    assert vm.process.wait(timeout=300) == 0
    said = vm.console.read_text(errors="replace")
    assert 'controller finds active served_by":"standby' in said and "manager finds active" in said


def test_a_nodes_agent_is_restarted_while_its_daemon_cannot_start(image, start, tmp_path):
    vm = Vm(start, image, tmp_path, "-icount", "shift=0,sleep=off")
    start_as_a_node(vm)
    vm.write("/etc/systemd/system/cotime-host.service.d/hangs.conf", "[Service]", "ExecStart=",
             "ExecStart=/bin/sleep 100000")
    vm.sh("systemctl daemon-reload; systemctl restart --no-block cotime-host; sleep 1")
    killed = vm.show("cotime-guest", "MainPID")
    vm.sh(f"kill -KILL {killed}; sleep 2; systemctl -q is-active cotime-guest")
    assert vm.show("cotime-guest", "MainPID") != killed


def test_outside_a_vm_the_agents_unit_starts_with_any_drop_in_that_the_agent_reads(image, start, tmp_path):
    vm = Vm(start, image, tmp_path, "-cpu", "qemu64,-hypervisor",
            "-smbios", "type=1,manufacturer=Plant,product=PC,version=1")
    assert vm.attempt("systemd-detect-virt")[0] == "none"
    for name, starts in {"a.toml": "yes", "a.conf": "yes", "A.TOML": "yes", "a.toml~": "no"}.items():
        vm.sh(f"cd /etc/cotime/guest.conf.d; rm -f *; touch {name}; systemctl restart cotime-guest || true")
        assert vm.show("cotime-guest", "ConditionResult") == starts, name


def test_no_pause_of_the_vm_kills_the_agent(image, regions, start, tmp_path):
    """The TSC runs on through SIGSTOP, as it does through any pause under KVM."""
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"))
    vm.sh("systemctl start cotime-guest")
    agent = vm.show("cotime-guest", "MainPID")
    for pause in range(15):
        vm.process.send_signal(signal.SIGSTOP)
        time.sleep(2.5)
        vm.process.send_signal(signal.SIGCONT)
        time.sleep(0.3 + 0.05 * pause)
    assert vm.show("cotime-guest", "MainPID") == agent


def test_what_the_packaged_agent_lends_cannot_be_opened_again_for_writing(image, regions, start, tmp_path):
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"))
    vm.sh("systemctl start cotime-guest")
    folder = f"/proc/{vm.show('cotime-guest', 'MainPID')}/fd"
    # The agent holds the very descriptors that it lends. A link shows the mode of its opening.
    outcomes = vm.sh(f"for fd in {folder}/*; do [ $fd -ef /dev/dax0.0 ] && [ $(stat -c %a $fd) = 500 ] &&"
                     " { (exec 3<>$fd) 2>/dev/null && echo opened || echo refused; }; done; true")
    assert outcomes.split() == ["refused"]


def test_only_a_unit_that_asks_waits_for_the_clock(image, regions, start, tmp_path):
    """No daemon serves this VM at first."""
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"))
    vm.sh("mkdir -p /etc/cotime; echo 'pauses_are_marked = true' >/etc/cotime/guest.toml")
    vm.sh("systemctl start cotime-guest")
    assert vm.show("cotime-wait", "UnitFileState") == "static"
    assert vm.show("cotime-wait", "ExecMainPID") == "0"
    vm.sh("cd /etc/systemd/system; mkdir cotime-wait.service.d;"
          r"printf '[Service]\nEnvironment=TIMEOUT=1\n' >cotime-wait.service.d/limit.conf;"
          r"printf '[Unit]\nRequires=cotime-wait.service\nAfter=cotime-wait.service\n' >axis.service;"
          r"printf '[Service]\nExecStart=/bin/touch /run/moved\n' >>axis.service;"
          "systemctl daemon-reload; ! systemctl start axis && [ ! -e /run/moved ]")
    assert vm.show("cotime-wait", "ExecMainStatus") == "1"

    vm.sh("sed -i s/=1/=300/ /etc/systemd/system/cotime-wait.service.d/limit.conf; systemctl daemon-reload;"
          "systemctl start --no-block axis")
    wait_for(lambda: vm.show("cotime-wait", "SubState") == "start", 120, "wait")
    vm.sh("[ ! -e /run/moved ]")
    start(daemon_command(regions, tmp_path))
    wait_for(lambda: vm.attempt("sleep 1; [ -e /run/moved ]")[1] == 0, 240, "start of the waiting unit")
    assert vm.show("cotime-wait", "Result") == "success"
