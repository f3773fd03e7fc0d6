"""0.6.0's guide has an operator finish the upgrade from 0.5.0 by a restart, with the applications stopped."""

from rig import wait_for
from test_guide_steps import (CRASH, UNITS, begin_upgrade, image, pytestmark,  # noqa: F401
                              releases_that_applications_get, vm, write)


def await_new_agent(guest, command):
    def agent():
        return guest.sh("systemctl -q is-active cotime-guest && systemctl show -P MainPID cotime-guest; true")

    before = agent()
    guest.sh(command)
    wait_for(lambda: agent() not in (before, "", "0"), 60, "new agent")


def test_that_restart_finishes_it_and_neither_a_crash_nor_a_late_disk_does(vm):  # noqa: F811
    begin_upgrade(vm)
    write(vm, "/etc/cotime/guest.conf.d/new.toml", 'members = "nogroup"')
    write(vm, f"{UNITS}/var-lib-cotime.mount", "[Mount]", "What=tmpfs", "Type=tmpfs", "Where=/var/lib/cotime")
    await_new_agent(vm, CRASH)
    await_new_agent(vm, "systemctl start var-lib-cotime.mount")
    assert releases_that_applications_get(vm) == {"old"}

    vm.sh("systemctl restart cotime-guest")
    assert releases_that_applications_get(vm) == {"True"}
    assert vm.sh("su nobody -c 'python3 /etc/application.py'").split()[-1] == "True", "`members` applies"
