"""What the guest package does for its own device costs the user's other devices nothing."""

import os
import time

import pytest

from image import REAL_TIME_KERNEL, STOCK_KERNEL, Image
from rig import PREFIX, wait_for
from vm import Vm, provision

SLOWER_THAN_THE_HOOK_S = 8


@pytest.fixture
def boot(start, regions, tmp_path):
    """Its agent is not started. tmp_path/disk can be made slow."""
    def start_slowly(command, **options):
        return start(command, env=os.environ | {"LD_PRELOAD": f"{PREFIX}/tests/held_flush.so"}, **options)

    def boot_one(kernel, *devices):
        (tmp_path / "disk").write_bytes(b"mine".ljust(32 << 20, b"\0"))
        image = Image(tmp_path / "image", kernel=kernel).pack()
        vm = Vm(start_slowly, image, tmp_path, *provision(regions, "pmem"), *devices)
        vm.sh("udevadm settle")
        return vm

    return boot_one


def assert_it_ends_only_after_the_flush(vm, disk, command):
    (hold := disk.with_suffix(".hold")).touch()
    vm.send(command)
    wait_for(lambda: disk.with_suffix(".held").exists() or vm.process.poll() is not None, 120, "flush")
    assert disk.with_suffix(".held").exists(), "it ended with no flush"
    time.sleep(SLOWER_THAN_THE_HOOK_S)
    assert vm.process.poll() is None and vm.qmp("query-status")["running"]
    hold.unlink()
    vm.process.wait(60)


def test_a_slow_pmem_disk_is_waited_for(boot, tmp_path):
    vm = boot(STOCK_KERNEL, "-device", "virtio-pmem-pci,memdev=mine",
              "-object", f"memory-backend-file,id=mine,share=on,size=32M,mem-path={tmp_path}/disk")
    wait_for(lambda: vm.attempt("ls /dev/pmem*")[1] == 0, 60, "disk")
    assert_it_ends_only_after_the_flush(vm, tmp_path / "disk", "systemctl poweroff")


def test_removed_devices_stay_away_and_disks_are_flushed_before_a_dead_one_is_passed_over(boot, tmp_path):
    vm = boot(REAL_TIME_KERNEL, "-drive", f"file={tmp_path}/disk,format=raw,if=virtio",
              "-device", "pci-testdev,addr=0x11")
    removed = "/sys/bus/pci/devices/0000:00:11.0"
    vm.sh(f"echo 1 >{removed}/remove; systemctl start cotime-region && test -s /dev/cotime-region")
    assert vm.attempt(f"test -e {removed}")[1] == 1

    vm.send("/usr/lib/systemd/systemd-sleep suspend")
    wait_for(lambda: vm.qmp("query-status")["status"] == "suspended", 60, "suspend")
    vm.qmp("system_wakeup")
    vm.output_and_status()
    vm.sh("dd if=/dev/zero of=/dev/vda bs=4096 count=1 oflag=direct")
    assert_it_ends_only_after_the_flush(vm, tmp_path / "disk", "systemctl reboot")
