"""A fed guest's kernel leaps when its host's does. The day is one whose leap the time zone files know."""

import json
import os
import struct
import time

import pytest
from known_bug import known_bug, the_bug
from rig import PREFIX, cotime, wait_for
from test_chrony_in_vm import CAN_SYNC, Vm, make_image

pytestmark = pytest.mark.skipif(not CAN_SYNC, reason="an emulated guest needs more cores to be SYNCED")

SECOND, MIDNIGHT_S = 10**9, 1_483_228_800


def start_at_noon(plant, folder, **host):
    """Returns the VM, and a function that sets the host's clock to so many seconds before midnight."""
    def raw_ns():
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)

    def set_host(seconds):
        with upsets.open("r+b") as file:
            file.write(struct.pack("q", (MIDNIGHT_S - seconds) * SECOND - raw_ns() - offset))

    upsets, offset = folder / "upsets", (MIDNIGHT_S - 43200) * SECOND - raw_ns()
    upsets.write_bytes(bytes(32))
    devices = json.loads(cotime("provision", "press", "--regions", plant.regions, "--json").stdout)["qemu"]
    plant.start_daemon("off", "--mode", "poll", env=os.environ | host | {
        "LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UTC": f"{offset} 0",
        "OTHER_UPSETS": str(upsets)})
    vm = Vm(lambda command, **options: plant.start(*command, **options), make_image(folder), folder,
            *devices, "-rtc", "base=2016-12-31T12:00:00")
    vm.sh("mkdir -p /run/cotime /var/lib/cotime; chronyd -u root -l /tmp/chronyd.log")
    vm.sh("cotime-guest --pauses-are-marked --chrony-socket /run/chrony.cotime.sock >/tmp/agent.log 2>&1 &")
    wait_for(lambda: vm.attempt("sleep 1; chronyc -n tracking | grep -q COTM")[1] == 0, 90, "selection")
    vm.sh("sleep 3")  # The kernel takes up the flag at its next second.
    return vm, set_host


def follows_its_host(vm):
    offset_ns = json.loads(vm.attempt("cotime status --json")[0])["chrony"]["offset_ns"]
    return offset_ns is not None and abs(offset_ns) < 10**6


@known_bug("fed-guest-leaps-apart-from-its-host")
def test_a_guest_plans_no_leap_that_its_host_does_not(plant, tmp_path):
    vm, _ = start_at_noon(plant, tmp_path)
    log = vm.sh("cat /tmp/chronyd.log")
    wait_for(lambda: follows_its_host(vm), 3, "the host's time")
    assert "delete leap second" not in log
    with the_bug():
        assert "insert leap second" not in log


def messages_after_midnight(vm):
    wait_for(lambda: int(vm.sh("sleep 1; date +%s")) > MIDNIGHT_S + 1, 90, "midnight")
    return vm.sh("dmesg | tail")


def pause(plant, vm):
    vm.qmp("stop")
    time.sleep(0.1)
    cotime("mark", "press", "--regions", plant.regions)
    vm.qmp("cont")


@pytest.mark.parametrize("seconds_left", [
    20, pytest.param(7, marks=known_bug("fed-guest-leaps-apart-from-its-host"))])
def test_a_guest_that_was_stepped_on_the_day_still_leaps(plant, tmp_path, seconds_left):
    vm, set_host = start_at_noon(plant, tmp_path, OTHER_LEAP=str(tmp_path / "leap"))
    set_host(22)
    stepped = time.monotonic()
    wait_for(lambda: int(vm.sh("date +%s")) > MIDNIGHT_S - 60, 10, "the host's step")
    (tmp_path / "leap").touch()  # It comes after the host's step, so it is not in doubt.
    time.sleep(max(stepped + 22 - seconds_left - time.monotonic(), 0))
    pause(plant, vm)
    messages = messages_after_midnight(vm)
    set_host(0)  # The stand-in for the host's kernel does not go back by itself.
    time.sleep(0.5)
    wait_for(lambda: follows_its_host(vm), 7 + 3, "the step that ends the wrong time")
    assert "deleting leap second" not in messages
    with the_bug():
        assert "inserting leap second" in messages


def test_a_guest_forgets_the_leap_when_a_step_makes_its_host_forget_it(plant, tmp_path):
    vm, set_host = start_at_noon(plant, tmp_path, OTHER_LEAP=str(tmp_path / "leap"))
    (tmp_path / "leap").touch()
    vm.sh("sleep 5")  # The feed first makes chronyd announce the leap afresh, which takes the kernel 2 s.
    set_host(12)
    assert "leap second" not in messages_after_midnight(vm)
