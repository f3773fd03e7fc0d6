"""The guest's kernel compares its TSC with a second clock, and under KVM a move sets the two apart.

Here the emulator's HPET stands in for kvm-clock. Other tests boot with tsc=reliable, which hides this.
"""

import struct

import pytest

import vm as rig_vm
from image import Image
from installing import image_with_dpkg, install
from rig import cotime, daemon_command, wait_for
from tsc import tsc_khz
from vm import Vm, await_bound, provision

GUESTS_PACKAGES = ("cotime-guest", "cotime-tools", "libcotime0")
SETTINGS = "/etc/default/grub.d/cotime.cfg"
UPDATE_GRUB = f"echo '#!/bin/sh -e\\n. {SETTINGS}; echo linux $GRUB_CMDLINE_LINUX >/boot/grub/grub.cfg'"


@pytest.fixture(autouse=True)
def kernels_defaults(monkeypatch):
    monkeypatch.setattr(rig_vm, "KERNEL_ARGUMENTS", rig_vm.KERNEL_ARGUMENTS.replace("tsc=reliable", ""))


def arguments_from_the_package(start, folder):
    vm = Vm(start, image_with_dpkg(folder, GUESTS_PACKAGES), folder, memory="1024M")
    assert "could not be given the kernel argument" in install(vm, "new")
    vm.sh("mkdir -p /boot/grub; touch /boot/grub/grub.cfg")
    vm.sh(f"{UPDATE_GRUB} >/bin/update-grub; chmod +x /bin/update-grub")
    assert "reboot this VM" in install(vm, "new")
    arguments = vm.sh("cat /boot/grub/grub.cfg").removeprefix("linux")
    assert vm.sh("touch /usr/bin/cotime-host; update-grub; cat /boot/grub/grub.cfg") == "linux"
    vm.process.kill()
    return arguments


def set_tsc_back(saved, milliseconds):
    state = bytearray(saved.read_bytes())
    timers = b"\x05timer\0\0\0\0\0\0\0\x02"
    at = state.rindex(timers) + len(timers)
    struct.pack_into(">q", state, at, struct.unpack_from(">q", state, at)[0] - milliseconds * tsc_khz())
    saved.write_bytes(state)


def test_a_guest_that_the_package_has_set_up_keeps_its_tsc_through_a_move(regions, start, tmp_path):
    arguments = arguments_from_the_package(start, tmp_path / "installing")
    start(daemon_command(regions, tmp_path))
    image = Image(tmp_path / "image", GUESTS_PACKAGES)
    image.enable("cotime-guest")
    image.declare_pauses_marked()
    packed, devices, saved = image.pack(), provision(regions, "pmem"), tmp_path / "saved"
    vm = Vm(start, packed, tmp_path, *devices, kernel_arguments=arguments)
    await_bound(vm)
    source = "cat /sys/devices/system/clocksource/clocksource0/current_clocksource"
    wait_for(lambda: vm.sh(source) == "tsc", 60, "TSC as the clock source")

    vm.qmp("stop")
    vm.qmp("migrate-set-parameters", **{"max-bandwidth": 2**33})
    vm.qmp("migrate", uri=f"exec:cat >{saved}")
    wait_for(lambda: vm.qmp("query-migrate")["status"] == "completed", 120, "save")
    vm.qmp("quit")
    vm.process.wait()
    set_tsc_back(saved, 15)
    cotime("mark", "press", "--regions", regions)

    vm = Vm(start, packed, tmp_path, *devices, "-S", "-incoming", f"exec:cat {saved}",
            kernel_arguments=arguments)
    wait_for(lambda: vm.qmp("query-status")["status"] == "paused", 120, "load")
    vm.qmp("cont")
    assert vm.sh(f"sleep 3; {source}") == "tsc"
    await_bound(vm)
