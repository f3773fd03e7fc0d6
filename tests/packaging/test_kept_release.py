"""A guest between the installation of a release with another clock page and the change to that page."""

from releases import assert_undisturbed, needs_old_packages
from rig import wait_for
from test_release_upgrade import Plant, install
from vm import CAN_SYNC, note_if_synced_is_not_judged

pytestmark = needs_old_packages

APPLICATION = ("import cotime; clock = cotime.Clock(); "
               "print(clock.now().error_ns < 10**6, getattr(clock, 'is_member', lambda: 'old')())")
KEPT = "find /etc /usr/lib -name 'cotime-kept*'"


def start_application(plant, user="nobody"):
    """Whether it gets a bound, and then whether it is a member, or else that it has the old release."""
    return plant.vm.sh(f'echo "{APPLICATION}" | su {user} -c python3 2>&1')


def crash_agent(plant, signal):
    agent = plant.vm.show("cotime-guest", "MainPID")
    plant.vm.sh(f"kill -{signal} {agent}")
    wait_for(lambda: plant.vm.show("cotime-guest", "MainPID") not in (agent, "0"), 60, "restart")


def assert_serves(plant, release, before, step):
    program = plant.hash_of("cotime-guest", release)
    look = "systemctl is-active cotime-guest && md5sum /proc/$(systemctl show -P MainPID cotime-guest)/exe"
    wait_for(lambda: program in plant.vm.attempt(look)[0], 60, f"{release} agent {step}")
    plant.await_margin()
    assert start_application(plant) == {"old": "True old", "new": "True False"}[release]
    assert plant.in_guest("now")["error_ns"] < 10**6
    tally = plant.judge.tally()
    assert_undisturbed(tally if CAN_SYNC else tally | {"synced": tally["bounded"]}, before, step)


def test_only_the_operator_takes_a_guest_to_the_other_page_and_back(start, shared):
    plant = Plant(start, shared, ("cotime-guest", "cotime-tools", "libcotime0", "python3-cotime"))
    vm = plant.vm
    note_if_synced_is_not_judged()
    plant.await_margin()
    before = plant.judge.watch(1)
    plant.install_beside_agent("new")
    assert_serves(plant, "old", before, "after the installation")
    for signal in ("KILL", "TERM"):
        crash_agent(plant, signal)
        assert_serves(plant, "old", before, f"after SIG{signal}")
    install(vm, "old")
    assert_serves(plant, "old", before, "after a change of mind")

    plant.install_beside_agent("new")
    plant.finish_upgrade()
    vm.sh("sed -i '/^cotime:/s/$/plc/' /etc/group")
    assert [start_application(plant, user) for user in ("root", "plc")] == 2 * ["True True"]
    vm.sh("kill $(pidof witness)")
    plant.start_application()
    plant.await_margin()
    before = plant.judge.watch(1)
    assert "Reboot to finish going back" in install(vm, "old")
    assert_serves(plant, "new", before, "on the way back")

    # The image is in memory and would not outlast a reboot, so this does what one does.
    vm.sh("kill $(pidof witness); systemctl stop cotime-guest")
    vm.sh("rm -r /run/cotime /run/cotime-kept /run/systemd/system/cotime*; systemctl daemon-reload")
    vm.sh("systemctl start cotime-guest")
    plant.await_margin()
    plant.assert_runs("guest", "old")
    assert start_application(plant) == "True old"
    assert vm.sh(KEPT)
    assert not vm.sh(f"systemd-tmpfiles --remove --boot cotime-kept.conf; {KEPT}")
