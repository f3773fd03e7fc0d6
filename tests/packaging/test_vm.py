"""The packaged programs under their own units, in an emulated VM."""

import json
import os
import signal
import time

import pytest

from rig import Witness, cotime, daemon_command, wait_for
from vm import Vm, make_image

# Emulation reaches SYNCED only with cores to spare. This bound still shows that exchanges are completing.
WORKING_BOUND_NS = 1_000_000


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return make_image(tmp_path_factory.mktemp("image"))


def device(vm, size):
    return vm.sh(f"find /sys/devices -name resource2 -size {size // 1024}k")


def as_nobody(command):
    return f"su nobody -c '{command}'"


def test_a_guest_keeps_an_honest_clock_through_stops_and_restarts(image, regions, start, tmp_path):
    def start_daemon():
        return start([*daemon_command(regions, tmp_path), "--mode", "poll"])

    def recovers(after):
        wait_for(lambda: witness.watch(0.1)["last_bound_ns"] < WORKING_BOUND_NS, 60, f"narrow bound {after}")
        tally = witness.watch(1)
        print(after, tally)
        assert tally["bounded"] > 0
        return tally

    def stop_and_continue(mark):
        # The emulator freezes the TSC a moment before it halts the CPU, which no hardware does. So the guest
        # takes no reading in that moment, but takes its next as soon as it continues.
        witness.process.send_signal(signal.SIGSTOP)
        os.waitpid(witness.process.pid, os.WUNTRACED)
        vm.qmp("stop")
        witness.process.send_signal(signal.SIGCONT)
        time.sleep(2)  # The emulated TSC stands still meanwhile.
        if mark:
            cotime("mark", "press", "--regions", regions)
        vm.qmp("cont")

    devices = json.loads(cotime("provision", "press", "--regions", regions, "--json").stdout)["qemu"]
    daemon = start_daemon()
    post = regions / "post"
    post.write_bytes(bytes(4096))
    witness = Witness(start, "judge", post)
    vm = Vm(start, image, tmp_path, *devices, "-device", "ivshmem-plain,memdev=post",
            "-object", f"memory-backend-file,id=post,share=on,size=4K,mem-path={post}")
    vm.sh("systemctl start cotime-guest")
    vm.sh(f"chmod 666 {device(vm, 4096)}; {as_nobody(f'witness relay {device(vm, 4096)}')} &")
    disruptions = recovers("after boot")["disruptions"]

    for file in (device(vm, 1 << 20), device(vm, 2 << 20), "/run/cotime/clock"):
        output, status = vm.attempt(as_nobody(f": >> {file}"))
        assert status != 0 and "Permission denied" in output, file
    assert json.loads(vm.attempt(as_nobody("cotime now --json"))[0])["time_ns"] > 0
    saved = json.loads(vm.sh("cotime calibration save --json"))

    stop_and_continue(mark=True)
    assert recovers("after a marked stop")["disruptions"] > disruptions
    stop_and_continue(mark=False)
    recovers("after an unmarked stop")

    daemon.kill()
    daemon.wait()
    earlier, later = witness.watch(1), witness.watch(1)
    assert earlier["last_bound_ns"] < later["last_bound_ns"]
    stop_and_continue(mark=True)
    time.sleep(0.5)
    assert witness.watch(1)["bounded"] == 0
    start_daemon()
    recovers("after the daemon's restart")

    vm.sh("systemctl restart cotime-guest")
    recovers("after the agent's restart")
    assert json.loads(vm.sh("cotime calibration show --json"))["version"] >= saved["version"]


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

    devices = json.loads(cotime("provision", "press", "--regions", regions, "--json").stdout)["qemu"]
    vm = Vm(start, image, tmp_path, *devices, "-icount", "shift=0,sleep=off")
    vm.sh("echo 'mode = \"windows\"' >> /etc/cotime/host.toml; systemctl start cotime-host")
    vm.sh("echo \"<shmem name='cotime-guest-lathe'>\" | /etc/libvirt/hooks/qemu.d/cotime lathe prepare")
    assert vm.sh("stat -c '%U %G %a' /dev/shm/cotime-guest-lathe") == "cotime libvirt-qemu 660"
    vm.sh("sleep 0.2; wget -q -O - http://127.0.0.1:9788/metrics | grep -q lathe")

    for unit, files in (("cotime-host", "/dev/shm/cotime/*"), ("cotime-guest", "/run/cotime/clock")):
        vm.sh(f"systemctl start {unit}; sleep 2")
        assert vm.sh(f"systemctl show --value -p NRestarts {unit}") == "0"
        inodes = vm.sh(f"ls -i {files}")
        # More crashes than systemd tolerates by default.
        for _ in range(6):
            assert seconds_to_return(unit, "kill -KILL $pid", 0.5) < 0.4
        assert seconds_to_return(unit, "kill -STOP $pid", 2.5) < 2.5
        assert seconds_to_return(unit, f"systemctl restart {unit}", 0) < 0.4
        assert vm.sh(f"ls -i {files}") == inodes
        capabilities = vm.sh(f"grep CapEff /proc/$(systemctl show --value -p MainPID {unit})/status")
        assert capabilities.endswith("0" * 16)
        vm.sh(f"systemctl stop {unit}")

    vm.sh("echo 'nonsense = 1' >> /etc/cotime/host.toml; systemctl start --no-block cotime-host; sleep 3")
    assert 1 <= int(vm.sh("systemctl show --value -p NRestarts cotime-host")) <= 3
