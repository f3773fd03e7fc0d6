"""A real chronyd, on the shipped configuration, steers the system clock of an emulated VM."""

import json
import os
import re
import shutil
import sys
import time
from collections import namedtuple

import pytest
from rig import LIBRARIES, PREFIX, SOURCE, cotime, unpack, wait_for

sys.path.append(str(SOURCE / "tests/packaging"))
from image import Image  # noqa: E402
from vm import CAN_SYNC, Vm  # noqa: E402

pytestmark = pytest.mark.skipif(not CAN_SYNC, reason="an emulated guest needs more cores to be SYNCED")

Comparison = namedtuple("Comparison", "utc offset bound disruptions")


def make_image(folder, probe="system-clock-probe"):
    image = Image(folder, packages=())
    image.copy("usr/sbin/chronyd", "usr/bin/chronyc", source=unpack("chrony"))
    image.copy("usr/share/zoneinfo/right/UTC")
    for library in [*unpack("chrony").glob(f"{LIBRARIES}/*.so*"), *PREFIX.glob("lib/libcotime.so*")]:
        shutil.copy(library, image.root / LIBRARIES)
    for program in ("bin/cotime-guest", "bin/cotime", f"tests/{probe}"):
        shutil.copy(PREFIX / program, image.root / "usr/bin")
    image.write("etc/chrony/chrony.conf", (SOURCE / "packaging/chrony/chrony.conf").read_text())
    for unit in SOURCE.glob("packaging/chrony/cotime-set-back.*"):
        image.write(f"etc/systemd/system/{unit.name}", unit.read_text())
    image.write("etc/systemd/system/chrony.service",
                "[Service]\nExecStart=/usr/sbin/chronyd -n -u root -l /tmp/chronyd.log\n")
    return image.pack()


def comparisons(vm, seconds):
    """They are fetched only at the end, since the VM has one CPU."""
    time.sleep(seconds)
    lines = vm.sh("cat /tmp/probe; : > /tmp/probe").split("\n")
    return [Comparison(*map(int, line.split())) for line in lines if len(line.split()) == 4]


def check_within_a_microsecond(found, when):
    offsets = sorted(abs(each.offset) for each in found)
    bounds = sorted(each.bound for each in found)
    print(f"{when}: {len(found)} comparisons, p50 {offsets[len(found) // 2]} ns, worst {offsets[-1]} ns, "
          f"each good to about {bounds[len(found) // 2]} ns")
    assert len(found) >= 10
    assert offsets[len(found) // 2] <= 1000
    assert all(abs(each.offset) <= 1000 + each.bound for each in found)


@pytest.fixture
def vm(plant, tmp_path):
    devices = json.loads(cotime("provision", "press", "--regions", plant.regions, "--json").stdout)["qemu"]
    synchronized = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so")}
    plant.start_daemon("off", "--mode", "poll", env=os.environ | synchronized)
    image = make_image(tmp_path)
    vm = Vm(lambda command, **options: plant.start(*command, **options), image, tmp_path, *devices)
    vm.sh("mkdir -p /run/cotime /var/lib/cotime; systemctl start chrony")
    vm.sh("cotime-guest --pauses-are-marked --chrony-socket /run/chrony.cotime.sock >/tmp/agent.log 2>&1 &")
    wait_for(lambda: vm.attempt("sleep 1; chronyc -n tracking | grep -q COTM")[1] == 0, 90, "selection")
    vm.sh("system-clock-probe >> /tmp/probe &")
    comparisons(vm, 5)
    return vm


def test_the_system_clock_follows_the_hosts_through_a_marked_pause(plant, vm):
    steady = comparisons(vm, 10)
    check_within_a_microsecond(steady, "steady")
    status = json.loads(vm.sh("cotime status --json"))
    assert status["chrony"]["tai_offset_s"] == status["host_clock"]["tai_offset_s"] == 37

    for pause in (2, 0.02):
        disruptions = comparisons(vm, 1)[-1].disruptions
        vm.sh(": > /tmp/chronyd.log")
        vm.qmp("stop")
        time.sleep(pause)  # The emulated TSC stands still meanwhile.
        cotime("mark", "press", "--regions", plant.regions)
        resumed = time.time_ns()
        vm.qmp("cont")
        after = [each for each in comparisons(vm, 6) if each.disruptions > disruptions]
        assert after[0].offset < -pause * 0.9e9, "the pause did not set the system clock back"
        steps = [float(each) for each in re.findall(r"stepped by (\S+)", vm.sh("cat /tmp/chronyd.log"))]
        print(f"paused for {pause} s: steps {steps}")
        assert steps and min(steps) > 0, "the system clock was stepped back"
        assert all(each.offset <= 1000 + each.bound for each in after), "the system clock overshot"
        wrong = [each for each in after if abs(each.offset) > 1000]
        print(f"paused for {pause} s: last over 1 us after {(wrong[-1].utc - resumed) / 1e9:.2f} s")
        check_within_a_microsecond([each for each in after if each.utc >= resumed + 3e9], "from 3 s after")


def test_a_system_clock_that_is_set_back_is_right_again_within_3_s(vm):
    def seconds_wrong_after(back):
        def has_recovered():
            found.extend(fresh := comparisons(vm, 1))
            return len(fresh) > 1 and fresh[-1].offset > -1e9

        vm.sh(f"date -s @$(($(date +%s) - {back}))")
        found = comparisons(vm, 0)
        wait_for(has_recovered, 30, "step")
        # A quick step may fall between two comparisons.
        wrong = [each.utc for each in found if each.offset < -1e9]
        return (wrong[-1] - wrong[0]) / 1e9 if wrong else 0

    assert seconds_wrong_after(20) < 3
    wrong_for = seconds_wrong_after(6)
    assert wrong_for < 7 + 3, "with no timer, it is wrong for the length of the step, which is up to 7 s"

    # This agent runs without its unit, so a stand-in wants the timer that the unit wants.
    unit = (SOURCE / "packaging/systemd/cotime-guest.service").read_text()
    [wants] = re.findall(r"^Wants=cotime-set-back.*", unit, re.MULTILINE)
    vm.sh(f"printf '[Unit]\\n{wants}\\n' >/etc/systemd/system/fed.target; systemctl start fed.target")
    assert seconds_wrong_after(6) < 3
    chronyd = vm.show("chrony", "MainPID")
    vm.sh("sleep 1; date -s @$(($(date +%s) + 2)); sleep 2")
    assert vm.show("chrony", "MainPID") == chronyd, "chronyd was restarted for a step that it can undo"
