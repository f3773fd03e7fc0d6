"""The guide's commands for plain QEMU and for Proxmox. Each reading of the Linux guests is judged."""

import os
import shlex

import pytest

from guide import commands_in
from image import Image
from rig import wait_for
from vm import Judge, Monitor, Vm, make_post, post_device, start_relay

# There is no KVM to ask for the TSC's frequency.
COTIME = """#!/bin/sh
case "$*" in launch*--tsc-hz*) ;; launch*) set -- "$@" --tsc-hz 2000000000 ;; esac
exec /usr/bin/cotime "$@"
"""
QEMU = '#!/bin/sh\necho "$@"\n'
QM = """#!/bin/sh
file=/etc/pve/nodes/$(hostname)/qemu-server/$2.conf
mkdir -p "${file%/*}"
shift 2
while [ $# != 0 ]; do echo "${1#--}: $2" >>"$file"; shift 2; done
"""
HOOKSCRIPT = "/var/lib/vz/snippets/cotime"


@pytest.fixture
def node(power_on, shared):
    """A host that seems to have KVM, and shares Proxmox's folder of settings with the others."""
    (shared / "pve").mkdir()
    (shared / "bin").mkdir()
    for name, script in {"cotime": COTIME, "qemu-system-x86_64": QEMU, "qm": QM}.items():
        (shared / "bin" / name).write_text(script)
        (shared / "bin" / name).chmod(0o755)

    def power_on_node(name, days):
        host = power_on(name, days)
        host.run("sh", "-ec", f"touch /dev/kvm; ln -s {shared}/pve /etc/pve")
        return host

    return power_on_node


def type_in(host, commands):
    return host.run("sh", "-ec", f"PATH={host.shared}/bin:$PATH\n{commands}").stdout


class PlainGuest:
    """Vouching for its emulated TSC is sound, since after each stop it goes on only from loaded state."""

    def __init__(self, host, shared, arguments):
        image = Image(shared / "image")
        image.enable("cotime-guest")
        self.image = image.pack()
        self.post = make_post(shared / "post")
        self.judge = Judge(host.start_on_its_clock, self.post)
        self.vm = self.start_qemu(host, arguments)
        start_relay(self.vm)
        self.tally = self.judge.recovers(self.vm, "after boot", 20)

    def start_qemu(self, host, arguments):
        def start(command, **options):
            return host.start_process([*host.enter, *command], **options)

        arguments = [argument.replace("enforce=on", "enforce=off") for argument in arguments]
        return Vm(start, self.image, host.folder, *post_device(self.post), *arguments)

    def migrate_to(self, host, arguments):
        address = f"unix:{host.shared}/migration"
        target = self.start_qemu(host, [*arguments, "-S", "-incoming", address])
        with self.judge.between_readings():
            self.vm.qmp("migrate", uri=address)
            wait_for(lambda: target.qmp("query-status")["status"] == "paused", 120, "migration")
        self.vm.qmp("quit")
        self.judge.process.kill()
        self.judge.process.wait()
        self.judge = Judge(host.start_on_its_clock, self.post)
        self.vm = target
        target.qmp("cont")

    def recovers(self, after, since):
        """Returns whether the epoch has changed."""
        self.tally = self.judge.recovers(self.vm, after)
        assert self.tally["disruptions"] > since["disruptions"]
        return self.tally["epoch"] != since["epoch"]


def has_region(host, name):
    return (host.root / f"dev/shm/cotime/guest-{name}").exists()


def test_a_vm_is_started_and_migrated_by_the_proxmox_hookscript(node, shared):
    """The second node's time is behind, so the guest needs the consent of the tag."""
    home, away = node("one", days=2), node("two", days=1)
    install, set_up = commands_in("platforms.md", "Proxmox VE")
    type_in(home, install + set_up)
    type_in(away, install)
    settings = shared / "pve/nodes/one/qemu-server/100.conf"
    [arguments] = (shlex.split(line)[1:] for line in settings.read_text().splitlines() if "args: " in line)
    settings.write_text(settings.read_text() + "\n[monday]\nargs: -of -a -snapshot\n")

    home.run(HOOKSCRIPT, 100, "pre-start")
    guest = PlainGuest(home, shared, arguments)
    home.run(HOOKSCRIPT, 100, "post-start")
    before = guest.tally
    away.run("env", "PVE_MIGRATED_FROM=one", HOOKSCRIPT, 100, "pre-start")
    guest.migrate_to(away, arguments)
    assert guest.recovers("after a live migration", before)
    wait_for(lambda: not has_region(home, "vm100"), 10, "end of the source's launch")
    assert has_region(away, "vm100")

    settings.with_name("101.conf").write_text(settings.read_text())
    assert "guest-vm101" in home.run(HOOKSCRIPT, 101, "pre-start", expect=1).stderr


def test_a_launched_vm_on_an_nvdimm_is_right_through_a_migration_and_a_loadvm(node, shared):
    home, away = node("one", days=2), node("two", days=1)
    [command] = commands_in("virtual-machines.md", "Without libvirt")

    def launch(host):
        typed = type_in(host, command.replace("launch press", "launch press --carrier nvdimm"))
        disk = host.folder / "snapshots.qcow2"
        host.run("qemu-img", "create", "-f", "qcow2", disk, "1M")
        return ["-m", "slots=1", "-drive", f"file={disk},if=none", *typed.split("if=virtio")[1].split()]

    guest = PlainGuest(home, shared, launch(home))
    before = guest.tally
    guest.migrate_to(away, launch(away))
    assert guest.recovers("after a live migration", before)

    # A running daemon's time would show the jump too.
    when_saved = guest.tally
    away.stop_daemon()
    with guest.judge.between_readings():
        guest.vm.qmp("stop")
        assert guest.vm.hmp("savevm monday") == "" and guest.vm.hmp("loadvm monday") == ""
    guest.vm.qmp("cont")
    tally = guest.judge.watch(1)
    assert tally["readings"] > 0 and tally["bounded"] == 0
    away.start_daemon()
    assert not guest.recovers("after a loadvm with no daemon, and the daemon's start", when_saved)
    with guest.judge.between_readings():
        assert guest.vm.hmp("loadvm monday") == ""
    assert not guest.recovers("after a loadvm in the running VM", when_saved)


def test_the_guides_commands_give_a_pmem_region_to_qemus_group(node):
    host = node("one", days=1)
    host.run("sh", "-c", f"echo kvm:x:{106 if os.geteuid() == 0 else 0}: >>/etc/group")
    [provision] = commands_in("virtual-machines.md", "A region that you vouch for")
    [launch] = commands_in("virtual-machines.md", "Without libvirt")
    assert "virtio-pmem-pci" in type_in(host, provision)
    assert "virtio-pmem-pci" in type_in(host, launch)
    type_in(host, launch.replace("launch press", "launch press --group kvm"))
    user = ["setpriv", "--reuid", 4321, "--regid", 106, "--clear-groups"] if os.geteuid() == 0 else []
    for name in ("cotime-guest-press", "qemu-cotime-guest-press"):
        host.run(*user, "test", "-w", f"/dev/shm/{name}")


def test_provision_ends_a_launch_that_no_qemu_has_used(node):
    """Its watcher would delete the region in ten minutes, and a second QEMU could start on it."""
    host = node("one", days=1)
    region = host.root / "dev/shm/cotime/guest-press"
    type_in(host, "cotime launch press")
    launched = region.stat().st_ino
    host.cotime("provision", "press", "--carrier", "pmem")
    assert not list(host.root.glob("run/cotime-vms/*.json"))
    assert not (host.root / "dev/shm/qemu-cotime-guest-press").exists()
    assert region.stat().st_ino != launched


def test_provision_refuses_the_name_of_a_launch_that_runs(node):
    host = node("one", days=1)
    arguments = type_in(host, "cotime launch press").replace("enforce=on", "enforce=off").split()
    Monitor(lambda command, **options: host.start_process([*host.enter, *command], **options),
            ["qemu-system-x86_64", "-accel", "tcg", "-m", "64M,maxmem=1G", "-nodefaults", "-display", "none",
             "-S", *arguments])
    refusal = host.run("cotime", "provision", "press", "--carrier", "pmem", expect=2)
    assert "belongs to a launch" in refusal.stderr


def test_a_proxmox_vm_that_is_set_up_while_it_runs_moves_as_before(node, shared):
    """Proxmox applies the hookscript at once, and keeps the new args for the next cold start."""
    host = node("one", days=1)
    type_in(host, commands_in("platforms.md", "Proxmox VE")[0])
    settings = shared / "pve/nodes/one/qemu-server/100.conf"
    settings.parent.mkdir(parents=True)
    settings.write_text("args: -no-hpet\nhookscript: local:snippets/cotime\n\n"
                        "[PENDING]\nargs: -chardev socket,id=cotime-watcher\n")
    host.run("env", "PVE_MIGRATED_FROM=two", HOOKSCRIPT, 100, "pre-start")
    assert not has_region(host, "vm100")
