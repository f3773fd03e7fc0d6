"""An agent under its own unit, on each carrier, in an emulated VM. Every reading is judged on the host."""

import json
import time

import pytest

from image import Image
from rig import cotime, daemon_command, run, wait_for
from vm import (WORKING_BOUND_NS, Judge, Vm, as_nobody, assert_all_synced, make_post, post_device, provision,
                start_relay, start_standby)

MEBIBYTE = 1 << 20
ADDRESSES = "for d in /sys/bus/pci/devices/*; do ! grep -q 0x1110 $d/device || sed -n 3p $d/resource; done"
SANDBOXED = """[Service]
Type=oneshot
ExecStart=cotime now --json
StandardOutput=file:/tmp/sandboxed
User=nobody
PrivateDevices=yes
ProtectSystem=strict
InaccessiblePaths=/sys
"""
# Debian 12 has neither the device nor its driver, so a file stands in. It comes late, as the device does.
VMCLOCK_DRIVER = ("install ptp_vmclock grep -q vmclock /proc/cmdline && sleep 5 && "
                  "printf VCLK >/dev/vmclock0 && truncate -s 4096 /dev/vmclock0\n")


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    image = Image(tmp_path_factory.mktemp("image"))
    image.declare_pauses_marked()
    image.write("etc/systemd/system/sandboxed.service", SANDBOXED)
    image.write("etc/modprobe.d/vmclock.conf", VMCLOCK_DRIVER)
    image.enable("cotime-guest")
    return image.pack()


class Guest:
    def __init__(self, image, regions, start, folder):
        self.image, self.regions, self.start, self.folder = image, regions, start, folder
        self.post = make_post(regions / "post")
        self.judge = Judge(start, self.post)
        self.start_daemon()

    def start_daemon(self):
        self.daemon = self.start(daemon_command(self.regions, self.folder))

    def power_on(self, devices, **options):
        self.vm = Vm(self.start, self.image, self.folder, *devices, *post_device(self.post), **options)

    def await_clock(self):
        start_relay(self.vm)
        return self.judge.recovers(self.vm, "after boot", 20)

    def kill_daemon(self):
        self.daemon.kill()
        self.daemon.wait()

    def stop(self):
        with self.judge.between_readings():
            self.vm.qmp("stop")
        time.sleep(2)  # The emulated TSC stands still meanwhile.

    def stop_and_continue(self):
        self.stop()
        cotime("mark", "press", "--regions", self.regions)
        self.vm.qmp("cont")


@pytest.fixture
def guest(image, regions, start, tmp_path):
    return Guest(image, regions, start, tmp_path)


class Foreign:
    """Another program's ivshmem device."""

    def __init__(self, folder, name, size):
        self.file = folder / name
        self.content = b"\x5a" * size
        self.file.write_bytes(self.content)

    def is_untouched(self):
        return self.file.read_bytes() == self.content


def count_devices(vm):
    # The guest can miss QEMU's news of a device that comes just after another.
    return int(vm.sh("echo 1 >/sys/bus/pci/rescan; grep -l 0x1110 /sys/bus/pci/devices/*/device | wc -l"))


def plug(vm, name, file):
    before = count_devices(vm)
    backend = f"memory-{time.monotonic_ns()}"  # QEMU 7.2 aborts if it is given an earlier device's.
    vm.qmp("object-add", id=backend, share=True, size=file.stat().st_size,
           **{"qom-type": "memory-backend-file", "mem-path": str(file)})
    vm.qmp("device_add", driver="ivshmem-plain", id=name, memdev=backend)
    wait_for(lambda: count_devices(vm) > before, 60, "new device")


def unplug(vm, *names):
    for name in names:
        vm.qmp("device_del", id=name)
    wait_for(lambda: all(child["name"] not in names for child in vm.qmp("qom-list", path="peripheral")),
             60, "unplugging")


@pytest.mark.parametrize("carrier, kernel_arguments", [("ivshmem", ""), ("pmem", "lockdown=confidentiality")])
def test_a_guest_keeps_an_honest_clock_through_stops_and_restarts(guest, carrier, kernel_arguments):
    devices = provision(guest.regions, carrier)
    guest.power_on(devices, kernel_arguments=kernel_arguments)
    disruptions = guest.await_clock()["disruptions"]
    vm, judge = guest.vm, guest.judge
    assert vm.show("cotime-guest", "NRestarts") == "0"
    if kernel_arguments:
        assert "[confidentiality]" in vm.sh("cat /sys/kernel/security/lockdown")

    mapped = vm.sh(f"grep -oE '/(dev/dax|sys/).*' /proc/{vm.show('cotime-guest', 'MainPID')}/maps").split()
    assert len(set(mapped)) == {"ivshmem": 2, "pmem": 1}[carrier]
    for file in (*mapped, "/run/cotime/clock"):
        output, status = vm.attempt(as_nobody(f": >> {file}"))
        assert status != 0 and "Permission denied" in output, file
    assert json.loads(vm.attempt(as_nobody("cotime now --json"))[0])["time_ns"] > 0
    vm.sh("systemctl start sandboxed")
    assert json.loads(vm.sh("cat /tmp/sandboxed"))["error_ns"] < WORKING_BOUND_NS
    saved = json.loads(vm.sh("cotime calibration save --json"))

    guest.stop_and_continue()
    assert judge.recovers(vm, "after a marked stop")["disruptions"] > disruptions

    guest.kill_daemon()
    earlier, later = judge.watch(1), judge.watch(1)
    assert earlier["last_bound_ns"] < later["last_bound_ns"]
    guest.stop_and_continue()
    time.sleep(0.5)
    assert judge.watch(1)["bounded"] == 0
    guest.start_daemon()
    judge.recovers(vm, "after the daemon's restart")

    vm.sh("systemctl restart cotime-guest")
    judge.recovers(vm, "after the agent's restart")
    shown = json.loads(vm.sh("cotime calibration show --json"))
    assert shown["version"] >= shown["started_from"] >= saved["version"]

    guest.kill_daemon()
    vm.send("systemctl start suspend.target")
    wait_for(lambda: vm.qmp("query-status")["status"] == "suspended", 120, "suspend")
    vm.qmp("system_wakeup")
    assert vm.output_and_status()[1] == 0
    assert judge.watch(1)["bounded"] == 0
    guest.start_daemon()
    judge.recovers(vm, "after the guest's suspend, and the daemon's start")

    command = daemon_command(guest.regions, guest.folder)
    standby = start_standby(guest.start, command, guest.folder / "standby")
    guest.kill_daemon()
    assert_all_synced(judge.watch(4))
    guest.stop_and_continue()
    judge.recovers(vm, "after a marked stop, with only the standby")
    run(*command, "--sleep-hook", "pre")
    assert judge.watch(1)["bounded"] == 0
    run(*command, "--sleep-hook", "post")
    guest.start_daemon()
    judge.recovers(vm, "after the host's suspend with only the standby, and the daemon's start")
    standby.kill()
    standby.wait()

    # The regions are made again during a pause, so the marker is raised in a file that the VM does not map.
    guest.kill_daemon()
    guest.stop()
    for file in (*guest.regions.glob("guest-*"), guest.regions / "ring",
                 *guest.regions.parent.glob(f"{guest.regions.name}-*")):
        file.unlink()
    guest.start_daemon()
    provision(guest.regions, carrier)
    assert "shut down and started" in cotime("mark", "press", "--regions", guest.regions).stderr
    vm.qmp("cont")
    tally = judge.watch(2)
    assert tally["readings"] > 0 and tally["bounded"] == 0


def test_vmclock_is_watched_from_boot_and_is_lent_to_a_sandbox(guest):
    guest.power_on(provision(guest.regions, "ivshmem"), kernel_arguments="vmclock")
    disruptions = guest.await_clock()["disruptions"]
    vm = guest.vm
    vm.sh("systemctl start sandboxed")
    assert json.loads(vm.sh("cat /tmp/sandboxed"))["error_ns"] < WORKING_BOUND_NS
    vm.sh("printf x | dd of=/dev/vmclock0 bs=1 seek=16 conv=notrunc")
    assert guest.judge.recovers(vm, "after vmclock's marker")["disruptions"] > disruptions


def test_the_judge_catches_a_stop_that_is_not_marked(guest):
    guest.power_on(provision(guest.regions, "pmem"))
    guest.await_clock()
    guest.kill_daemon()
    guest.stop()
    guest.vm.qmp("cont")
    with pytest.raises(AssertionError, match="'dishonest': [1-9]"):
        guest.judge.watch(2)


def test_only_cotimes_own_devices_are_written_or_believed(guest):
    """The VM boots with another program's device of the ring's size, and none of cotime's."""
    first = Foreign(guest.regions, "first", 2 * MEBIBYTE)
    provision(guest.regions, "ivshmem")
    guest.power_on(["-object", f"memory-backend-file,id=first,share=on,size=2M,mem-path={first.file}",
                    "-device", "ivshmem-plain,memdev=first"])
    vm, judge = guest.vm, guest.judge
    wait_for(lambda: "Failed to start" in vm.sh("journalctl -u cotime-guest"), 120, "refusal")
    plug(vm, "region", guest.regions / "guest-press")
    guest.await_clock()
    agent = vm.show("cotime-guest", "MainPID")
    plug(vm, "ring", guest.regions / "ring")
    devices_mapped = f"grep -o '/sys/.*resource2' /proc/{agent}/maps | sort -u | wc -l"
    wait_for(lambda: vm.sh(devices_mapped) == "2", 60, "use of the ring")
    judge.recovers(vm, "with the ring")

    # These take the addresses that the agent and the application still map.
    successors = [Foreign(guest.regions, "second", MEBIBYTE), Foreign(guest.regions, "third", 2 * MEBIBYTE)]
    addresses = vm.sh(ADDRESSES).split()
    # BusyBox's pidof misses a name of 15 characters.
    watchdog = int(vm.sh("grep -sl cotime-watchdog /proc/[0-9]*/comm | cut -d / -f 3"))
    vm.sh(f"kill -STOP {agent} {watchdog}")
    unplug(vm, "region", "ring")
    for foreign in successors:
        plug(vm, foreign.file.name, foreign.file)
    assert set(addresses) <= set(vm.sh(ADDRESSES).split())
    vm.sh(f"kill -CONT {agent} {watchdog}")
    guest.stop_and_continue()
    tally = judge.watch(2)
    assert tally["readings"] > 0 and tally["bounded"] == 0

    plug(vm, "ring", guest.regions / "ring")
    plug(vm, "region", guest.regions / "guest-press")
    judge.recovers(vm, "after a new plug", 10)
    assert vm.show("cotime-guest", "MainPID") == agent
    assert all(foreign.is_untouched() for foreign in (first, *successors))
