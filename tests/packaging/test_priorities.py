"""The packaged units get their turn on Debian 12's kernels, in emulated machines with real cgroups."""

import json
import shutil

import pytest

from image import REAL_TIME_KERNEL, STOCK_KERNEL, Image
from rig import PREFIX, daemon_command, wait_for
from vm import CAN_SYNC, WORKING_BOUND_NS, Vm, note_if_synced_is_not_judged, provision

SAMPLED_S = 120
BUSY_VMS = 6
AS_IN_0_3_0 = "[Service]\\nSlice=system.slice\\nNice=-15\\n"


def share_denied(host, in_slice):
    """Of the time for which the restarted daemon wants a CPU, the part that the kernel gives to others."""
    def totals():
        # A thread for disk work may end before it is read.
        threads = f"/proc/{host.show('cotime-host', 'MainPID')}/task/*"
        lines = host.attempt(f"cat {threads}/schedstat 2>/dev/null")[0].splitlines()
        return [sum(int(line.split()[column]) for line in lines) for column in (0, 1)]

    # Stopped first, since systemd keeps a running unit in the slice that it has.
    host.sh("systemctl stop cotime-host; systemctl daemon-reload; systemctl start cotime-host; sleep 2")
    assert f"/{in_slice}/" in host.sh(f"cat /proc/{host.show('cotime-host', 'MainPID')}/cgroup")
    before = totals()
    host.sh("sleep 5")
    ran, waited = (later - earlier for later, earlier in zip(totals(), before))
    return waited / (ran + waited)


def test_the_daemon_outweighs_busy_vms_and_serves_them(start, tmp_path):
    """Each stand-in for a VM is a scope as libvirt's are, and holds an agent and an endless loop."""
    # One thread is too slow for this load. So the second vCPU comes only once the kernel has patched itself,
    # which it does at its boot and for the first cpuset.
    host = Vm(start, Image(tmp_path / "image").pack(), tmp_path, "-smp", 2, parallel_vcpus=True,
              kernel_arguments="maxcpus=1 no_ipi_broadcast=1")
    host.sh("udevadm settle; systemd-run -q -p Type=exec -p Delegate=cpuset sleep 10000")
    host.sh("echo 1 >/sys/devices/system/cpu/cpu1/online && udevadm settle")
    host.sh("systemctl start cotime-host")
    for vm in range(BUSY_VMS):
        agent = f"cotime-guest --regions /dev/shm/cotime --name vm{vm} --clock /tmp/clock{vm} " \
                f"--state /tmp/state{vm} --rescue-priority 0"
        host.sh(f"cotime provision vm{vm}; systemd-run -q --scope --slice=machine.slice -p Delegate=yes "
                f"taskset -c {vm % 2} sh -c '{agent} & while :; do :; done' >/dev/null 2>&1 &")

    def all_are_served():
        rows = json.loads(host.sh("cotime status --regions /dev/shm/cotime --json"))["guests"]
        return sum(row.get("error_ns", WORKING_BOUND_NS) < WORKING_BOUND_NS for row in rows) == BUSY_VMS

    wait_for(all_are_served, 120, "exchanges")
    weights = host.sh("cd /sys/fs/cgroup; cat cotime.slice/cpu.weight machine.slice/cpu.weight")
    assert weights.split() == ["10000", "100"]
    # At its start the daemon tries the priority of its real-time turns, and locks its memory.
    logged = host.sh("journalctl --sync; journalctl -u cotime-host")
    assert "serving" in logged and "priority" not in logged and "memory_lock" not in logged, logged

    # A polling daemon always wants its CPU, as any does when it has many guests to serve.
    host.sh("printf 'mode = \"poll\"\\ncpu = 0\\n' >/etc/cotime/host.conf.d/poll.toml")
    packaged = share_denied(host, "cotime.slice")
    drop_ins = "/etc/systemd/system/cotime-host.service.d"
    host.sh(f"mkdir {drop_ins}; printf '{AS_IN_0_3_0}' >{drop_ins}/old.conf")
    niced = share_denied(host, "system.slice")
    # The benchmark's row `slice` reports these.
    print(f"denied: {packaged:.1%} in cotime.slice, {niced:.1%} at nice -15 in system.slice")


def test_no_unit_turns_on_the_cpu_controller_unless_the_kernel_is_known_to_allow_it(start, tmp_path):
    """With CONFIG_RT_GROUP_SCHED, that controller denies every service a real-time priority.

    Debian's kernel lacks the option, so it is given the symbols of one that has it, and then none at all.
    """
    host = Vm(start, Image(tmp_path / "image").pack(), tmp_path, "-smp", 2)

    def has_controller():
        host.sh("systemctl stop cotime.slice; systemctl daemon-reload; systemctl start cotime-host")
        return "cpu" in host.sh("cat /sys/fs/cgroup/cgroup.subtree_control").split()

    host.sh("touch /run/symbols; mount --bind /run/symbols /proc/kallsyms")
    for names in "cpu_rt_runtime_read cpu_weight_read_u64 sched_rt_can_attach", "":
        host.sh(f"for name in {names}; do echo ffffffff81000000 t $name; done >/run/symbols")
        assert not has_controller()
    assert not host.sh("grep -E '^(Startup)?CPU[WSQ]|^Delegate' /lib/systemd/system/cotime*; :")
    host.sh("umount /proc/kallsyms")
    assert has_controller()


@pytest.mark.parametrize("kernel", [STOCK_KERNEL, REAL_TIME_KERNEL])
def test_a_sampler_that_never_yields_stays_synced_on_one_vcpu(kernel, regions, start, tmp_path):
    image = Image(tmp_path / "image", kernel=kernel)
    image.declare_pauses_marked()
    image.copy("usr/bin/chrt")
    shutil.copy(PREFIX / "examples/sampler", image.root / "usr/bin")
    start(daemon_command(regions, tmp_path))
    vm = Vm(start, image.pack(), tmp_path, *provision(regions, "pmem"), memory="768M")
    vm.sh("systemctl start cotime-guest; echo -1 >/proc/sys/kernel/sched_rt_runtime_us")
    note_if_synced_is_not_judged()
    enough = 1000 if CAN_SYNC else WORKING_BOUND_NS
    wait_for(lambda: json.loads(vm.sh("sleep 1; cotime now --json"))["error_ns"] <= enough, 120, "bound")
    agent = vm.show("cotime-guest", "MainPID")

    # The loop shows that nothing of normal priority has run meanwhile.
    loops_ns = vm.sh("sleep 3; (while :; do :; done) & loop=$!;"
                     f"chrt -f 70 sampler {SAMPLED_S} >/tmp/samples; read ran rest </proc/$loop/schedstat;"
                     "kill $loop; echo $ran")
    assert int(loops_ns) < 0.01 * SAMPLED_S * 1e9
    totals = "{ synced += $4; if ($3 > widest) widest = $3 } END { print NR, synced, widest }"
    blocks, synced, widest = map(float, vm.sh(f"awk '{totals}' /tmp/samples").split())
    print(f"{synced:.0f} of {blocks * 250:.0f} samples were SYNCED; the widest bound was {widest:.0f} ns")
    assert blocks == SAMPLED_S * 200 and widest <= enough
    assert synced == blocks * 250 or not CAN_SYNC
    assert vm.show("cotime-guest", "MainPID") == agent
