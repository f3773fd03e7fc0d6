"""A timer with OnClockChange= restarts chronyd, beside the real systemd and kernel in an emulated VM.

    PYTHONPATH=tests/support:tests/utc pytest -s -p plant experiments/set_back/test_timer.py
"""

import time

import pytest
from rig import cotime
from test_chrony_in_vm import comparisons, vm  # noqa: F401

# The timer does not tell who set the clock, or which way. chronyd's own steps leave the clock right.
CONDITIONS = {"always": "true",
              "if_behind": "cotime status --json | grep -Eq 'offset_ns.: *-[0-9]{7}'"}


def restarts(vm):  # noqa: F811
    return int(vm.sh("wc -l </tmp/restarts; : >/tmp/restarts"))


@pytest.mark.parametrize("condition", CONDITIONS)
def test_timer(plant, vm, condition):  # noqa: F811
    units = "/etc/systemd/system"
    vm.write("/tmp/cure", f"{CONDITIONS[condition]} || exit 0", "echo >>/tmp/restarts",
             "systemctl restart chrony")
    vm.write(f"{units}/chrony.service", "[Unit]", "StartLimitIntervalSec=0", "[Service]",
             "ExecStart=/usr/sbin/chronyd -n -u root -l /tmp/chronyd.log")
    vm.write(f"{units}/cure.service", "[Unit]", "StartLimitIntervalSec=0", "[Service]", "Type=oneshot",
             "ExecStart=/bin/sh /tmp/cure")
    vm.write(f"{units}/cure.timer", "[Timer]", "OnClockChange=yes", "AccuracySec=1us")
    vm.sh(": >/tmp/restarts; kill $(pidof chronyd); systemctl daemon-reload; systemctl start chrony")
    vm.sh("sleep 3; systemctl start cure.timer")
    for fault in ("set back", "pause") * 3:
        comparisons(vm, 1)
        if fault == "pause":
            vm.qmp("stop")
            time.sleep(2)
            cotime("mark", "press", "--regions", plant.regions)
            vm.qmp("cont")
        else:
            vm.sh("date -s @$(($(date +%s) - 6))")
        found = comparisons(vm, 8)
        wrong = [each.utc for each in found if abs(each.offset) > 1000 + each.bound] or [0]
        print(f"\n{condition}, {fault}: over 1 us off for {(wrong[-1] - wrong[0]) / 1e9:.2f} s, "
              f"{restarts(vm)} restarts, at most {max(each.offset for each in found)} ns ahead")
