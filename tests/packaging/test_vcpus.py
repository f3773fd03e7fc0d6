"""What can part one vCPU's TSC from the others', in an emulated VM."""

import json

import pytest

from image import Image
from known_bug import known_bug, the_bug
from rig import daemon_command, wait_for
from vm import Judge, Vm, await_bound, make_post, post_device, provision, start_relay

# As some distributions have it. It also notes what an application reads just before.
ONLINE_RULE = ('ACTION=="add", SUBSYSTEM=="cpu", ATTR{online}=="0", '
               'PROGRAM="/bin/sh -c \'cotime now --json >/run/before-online; true\'", ATTR{online}="1"\n')
WRITE_TSC = "head -c 8 /dev/zero | dd of=/dev/cpu/0/msr bs=8 seek=2 conv=notrunc"


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    image = Image(tmp_path_factory.mktemp("image"))
    image.declare_pauses_marked()
    image.write("etc/udev/rules.d/40-online.rules", ONLINE_RULE)
    image.enable("cotime-guest")
    return image.pack()


def has_no_bound(judge):
    tally = judge.watch(1.5)
    return tally["readings"] > 0 and tally["bounded"] == 0


def cause(vm):
    return json.loads(vm.attempt("cotime status --json")[0])["pauses_vouched_by"]


def test_a_new_vcpu_or_a_written_register_takes_the_bound_away(image, regions, start, tmp_path):
    post = make_post(regions / "post")
    judge = Judge(start, post)
    start(daemon_command(regions, tmp_path))
    # QEMU can remove only a vCPU that has its own thread. The argument keeps the kernel from patching itself
    # when that vCPU comes and goes.
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), *post_device(post), "-smp", "1,maxcpus=2",
            parallel_vcpus=True, kernel_arguments="no_ipi_broadcast=1")
    start_relay(vm)
    judge.recovers(vm, "after boot", 20)

    [spare] = (cpu for cpu in vm.qmp("query-hotpluggable-cpus") if "qom-path" not in cpu)
    vm.qmp("device_add", driver=spare["type"], id="spare", **spare["props"])
    wait_for(lambda: vm.sh("nproc") == "2", 60, "second vCPU")
    assert json.loads(vm.sh("cat /run/before-online"))["error_ns"] == 2**63 - 1
    vm.sh("systemctl restart cotime-guest")
    assert has_no_bound(judge) and cause(vm) == "vcpu_hot_plugged"
    vm.qmp("device_del", id="spare")
    wait_for(lambda: vm.attempt("test -e /sys/devices/system/cpu/cpu1")[1], 60, "removal of the vCPU")
    # With two emulated vCPUs the agent meets contradictions, after which it may not be SYNCED again.
    wait_for(lambda: judge.watch(0.1)["bounded"], 10, "bound after the vCPU's removal")

    vm.sh("/sbin/modprobe msr; udevadm settle")  # The shell's own would skip the packages' options.
    vm.sh("dd if=/dev/cpu/0/msr of=/dev/null bs=8 skip=2 count=1")
    vm.sh(f"{WRITE_TSC} 2>&1 | grep 'not permitted' && udevadm settle")
    assert cause(vm) == "operator" and not has_no_bound(judge)
    vm.sh("echo on >/sys/module/msr/parameters/allow_writes")
    vm.sh(f"systemctl stop cotime-guest; {WRITE_TSC}; sleep 0.5; udevadm settle")
    assert has_no_bound(judge)
    vm.sh("systemctl start cotime-guest")
    assert has_no_bound(judge) and cause(vm) == "registers_written"
    vm.sh("rmmod msr; systemctl restart cotime-guest")
    assert has_no_bound(judge) and cause(vm) == "registers_written"


def test_a_taint_from_the_boot_costs_the_bound_only_once_writes_are_allowed(image, regions, start, tmp_path):
    def has_bound():
        said = vm.attempt("cotime now --json")[0]
        return '"error_ns"' in said and json.loads(said)["error_ns"] < 2**63 - 1

    def restart_agent_until(expected):
        vm.sh("systemctl restart cotime-guest")
        wait_for(lambda: f'"pauses_vouched_by":"{expected}"' in vm.attempt("cotime status --json")[0],
                 60, expected)

    start(daemon_command(regions, tmp_path))
    vm = Vm(start, image, tmp_path, *provision(regions, "pmem"), kernel_arguments="clearcpuid=umip")
    assert int(vm.sh("cat /proc/sys/kernel/tainted")) & 4
    vm.sh("/sbin/modprobe msr; udevadm settle")
    restart_agent_until("operator")
    wait_for(has_bound, 120, "bound")

    # No agent sees that writes were allowed.
    vm.sh(f"systemctl stop cotime-guest; echo on >/sys/module/msr/parameters/allow_writes; {WRITE_TSC}")
    wait_for(lambda: vm.attempt("test -e /run/cotime-msr-was-writable")[1] == 0, 60, "note by udev")
    vm.sh("udevadm settle; echo off >/sys/module/msr/parameters/allow_writes")
    restart_agent_until("registers_written")
    assert not has_bound()
    assert "clearcpuid=" in vm.attempt("cotime doctor")[0]


def test_a_hosts_cpu_that_comes_online_marks_its_guests_with_no_daemon(image, start, tmp_path):
    host = Vm(start, image, tmp_path, "-smp", "2")
    host.sh("cotime provision press; udevadm settle")
    host.sh("for state in 0 1; do echo $state >/sys/devices/system/cpu/cpu1/online; done; udevadm settle")
    assert json.loads(host.sh("cotime mark press --json"))["markers"] == {"press": 2}

    moved = "/dev/shm/plant"
    host.sh(f"echo 'regions = \"{moved}\"' >/etc/cotime/host.toml")
    host.sh(f"cotime provision lathe --regions {moved}")
    host.sh("for state in 0 1; do echo $state >/sys/devices/system/cpu/cpu1/online; done; udevadm settle")
    assert json.loads(host.sh(f"cotime mark lathe --regions {moved} --json"))["markers"] == {"lathe": 2}


def test_a_driver_that_has_not_had_the_packages_option_refuses_writes_too(image, start, tmp_path):
    """The shell's own modprobe skips modprobe.d, so the driver starts as a built-in one does."""
    vm = Vm(start, image, tmp_path)
    vm.sh("modprobe msr; udevadm settle")
    assert "not permitted" in vm.attempt(f"{WRITE_TSC} 2>&1")[0]
    vm.sh("rmmod msr; modprobe msr allow_writes=on; udevadm settle")
    assert vm.sh("cat /sys/module/msr/parameters/allow_writes") == "on"


def boot_with_writes_allowed(image, regions, start, folder):
    """udev would see a write a moment later, so it is held back."""
    start(daemon_command(regions, folder))
    vm = Vm(start, image, folder, *provision(regions, "pmem"))
    await_bound(vm)
    vm.sh("modprobe msr allow_writes=on; udevadm settle; udevadm control --stop-exec-queue")
    return vm


def bound_after(vm, command):
    return json.loads(vm.sh(f"{command}; cotime now --json").splitlines()[-1])["error_ns"]


def test_the_agent_alone_takes_the_bound_away_within_a_second_of_a_write(image, regions, start, tmp_path):
    vm = boot_with_writes_allowed(image, regions, start, tmp_path)
    assert bound_after(vm, "sleep 1") < 2**63 - 1
    assert bound_after(vm, f"{WRITE_TSC} 2>/dev/null; sleep 1") == 2**63 - 1


@known_bug("moved-tsc-is-seen-only-afterwards")
def test_no_reading_has_a_bound_after_a_write_that_root_has_allowed(image, regions, start, tmp_path):
    vm = boot_with_writes_allowed(image, regions, start, tmp_path)
    at_once = bound_after(vm, f"systemctl stop cotime-guest; {WRITE_TSC} 2>/dev/null")
    assert bound_after(vm, "udevadm control --start-exec-queue; udevadm settle") == 2**63 - 1
    with the_bug():
        assert at_once == 2**63 - 1
