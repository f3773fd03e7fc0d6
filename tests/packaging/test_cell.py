"""An axis on TAI is moved between two hosts that are set up as the guide says. Each reading is judged."""

import json

from guide import commands_in
from moving_axis import image_with_axis, power_on_cell, start_axis, stops
from moving_guest import ON_TSC, Guest
from rig import wait_for
from vm import CAN_SYNC, WORKING_BOUND_NS

NO_SERVICES = "apt() { :; }; systemctl() { :; }; mkdir -p /etc/cotime/host.conf.d\n"


class Axis(Guest):
    make_image = staticmethod(image_with_axis)

    def has_fired_here(self):
        return stops(self.shell)[-1]["epoch"] == self.tally["epoch"]


def test_a_moved_axis_fires_again_on_the_stated_rate_with_no_person_and_no_tick_twice(start, shared):
    [set_up] = commands_in("cell.md", r"\d+\. Install cotime on each host")
    home, younger = power_on_cell(start, shared, NO_SERVICES + set_up)
    guest = Axis(home, shared)
    start_axis(guest.shell, 1000 if CAN_SYNC else WORKING_BOUND_NS)

    for host in younger, home, younger:
        guest.migrate_to(host)
        assert guest.recovers("after a live migration")
        wait_for(guest.has_fired_here, 60, "trusted tick")
        assert guest.status()["uses_stated_rate"] == ON_TSC
        assert "with a stated rate" in host.run("cotime", "vms").stdout
    starts = stops(guest.shell)
    assert all(start["stopped"] and start["to_ns"] > start["from_ns"] for start in starts), starts

    qualify = "cotime qualify --guest press --seconds 5 --json || true"
    report = json.loads(host.run("sh", "-c", qualify).stdout)
    [rate] = (check for check in report["checks"] if check["link"] == "rate")
    print(rate, report["measured"]["guest"].get("line"))
    assert rate["health"] == ("ok" if ON_TSC else "unknown"), report
