"""The guide's recipe for containers, under Podman, on an emulated Debian 13 that passes for bare metal."""

import json
import shlex

from debian13 import boot
from guide import commands_in
from prerequisites import require_root
from rig import wait_for
from vm import WORKING_BOUND_NS

[NODE] = commands_in("containers.md", "The node")
[CONTAINER] = commands_in("containers.md", "A container")
JOIN_GROUP, ROOTLESS_CONTAINER = commands_in("containers.md", "A rootless container")
NO_SIGN_OF_A_VM = ("-cpu", "qemu64,-hypervisor", "-smbios", "type=1,manufacturer=Plant,product=PC,version=1")
SLEEP_HOOK = "/lib/systemd/system-sleep/cotime-guest"


def as_plc(command):
    return f"su - plc -c {shlex.quote(command.strip())}"


def test_rootful_and_rootless_containers_are_members_of_the_nodes_clock(start, tmp_path):
    def reading(command="cotime now --json"):
        return json.loads(vm.attempt(f"{command.strip()} 2>/dev/console")[0] or "{}")

    def has_bound():
        return reading().get("error_ns", WORKING_BOUND_NS) < WORKING_BOUND_NS

    def check_container(command, member):
        """A container gets the clock from the agent, for which it waits only a second."""
        def reads_the_nodes_clock():
            found = reading(command)
            return (found.get("member"), found.get("epoch")) == (member, epoch) and found["time_ns"] > 0

        wait_for(reads_the_nodes_clock, 120, "reading in the container")

    require_root()
    # In real time the emulated daemon and agent would fill the CPU, so the VM counts instructions.
    vm = boot(start, tmp_path, "-icount", "shift=0", *NO_SIGN_OF_A_VM)
    assert vm.attempt("systemd-detect-virt")[0] == "none"
    vm.sh("systemctl start cotime-host cotime-guest")
    assert vm.show("cotime-guest", "ConditionResult") == "no"

    for command in NODE.splitlines():
        vm.sh(command)
    wait_for(has_bound, 120, "bound")
    wait_for(lambda: vm.attempt("cotime calibration save")[1] == 0, 120, "saved calibration")
    vm.sh(f"{SLEEP_HOOK} pre suspend")
    assert not has_bound()
    vm.sh(f"{SLEEP_HOOK} post suspend")
    wait_for(has_bound, 120, "bound after a suspend")
    epoch = reading()["epoch"]

    # This container's user is not root, who would be a member anyway.
    vm.sh("podman import --change USER=4242 /controller.tar controller")
    check_container(CONTAINER, member=True)

    vm.sh(JOIN_GROUP.strip())
    vm.sh(as_plc("podman import /controller.tar controller"))
    check_container(as_plc(ROOTLESS_CONTAINER), member=True)
    check_container(as_plc(CONTAINER), member=False)
