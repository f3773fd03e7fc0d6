"""The nvdimm carrier under libvirt, where each load of saved state copies an old region over the new one."""

import json
import time

from guide import commands_in
from image import REAL_TIME_KERNEL, Image
from libvirt_host import guests, vms
from moving_guest import Guest
from rig import wait_for
from vm import assert_all_synced, await_bound


def monitor(host, command):
    return host.virsh("qemu-monitor-command", "--hmp", "press", command).strip()


def watchers(host):
    found = host.run("sh", "-c", "grep -ls 'libexec/cotime/cotime-watch-qem[u]' /proc/[0-9]*/cmdline || true")
    return [line.split("/")[2] for line in found.stdout.split()]


def test_every_reading_is_right_through_a_restore_a_migration_and_a_loadvm(power_on, shared):
    """The region of the host that it leaves has that host's time, and vouches for a shared oscillator."""
    home, away = power_on("one", days=1), power_on("two", days=2)
    home.record_pass()
    guest = Guest(home, shared, "--carrier", "nvdimm")
    assert "ACPI0012" in guest.shell.sh("ls -l /sys/bus/dax/devices")
    at_home = guest.calibration()

    guest.save(shared / "saved")
    when_saved = guest.tally
    for restore in ("after a restore", "after a second restore of the same file"):
        guest.tally = when_saved
        guest.restore(shared / "saved")
        assert not guest.recovers(restore)
        if "second" not in restore:
            guest.save(shared / "later")

    guest.migrate_to(away)
    assert guest.recovers("after a live migration")
    assert guests(home) == [] and guest.oscillator() == "own"
    assert guest.calibration()["host"] != at_home["host"]
    began = time.time_ns()
    now = json.loads(guest.shell.sh("cotime now --json"))
    assert now["utc_error_ns"] < 10**9
    assert began - now["utc_error_ns"] <= now["utc_ns"] <= time.time_ns() + now["utc_error_ns"]

    # With the daemon gone, nothing but the watcher can tell the guest.
    when_saved = guest.tally
    away.stop_daemon()
    with guest.judge.between_readings():
        away.virsh("suspend", "press")
        assert monitor(away, "savevm monday") == ""
        assert monitor(away, "loadvm monday") == ""
    away.virsh("resume", "press")
    assert guest.has_no_bound()
    away.start_daemon()
    assert not guest.recovers("after a loadvm with no daemon, and the daemon's start")
    guest.tally = when_saved
    with guest.judge.between_readings():
        assert monitor(away, "loadvm monday") == ""
    assert not guest.recovers("after a loadvm in the running VM")

    # A standby keeps the guest SYNCED, but serves no region that has been wiped since.
    away.leave_all_to_a_standby()
    assert_all_synced(guest.judge.watch(4))
    guest.tally = when_saved
    with guest.judge.between_readings():
        assert monitor(away, "loadvm monday") == ""
    assert guest.has_no_bound()
    away.start_daemon()
    assert not guest.recovers("after a loadvm with only the standby, and the daemon's start")


def test_a_real_time_guest_has_its_bound_again_after_a_restore_and_a_reboot(power_on, shared):
    host = power_on("one", days=1)
    image = Image(shared / "image", kernel=REAL_TIME_KERNEL)
    image.enable("cotime-guest")
    host.define_linux("press", image.pack(), None)
    [attach] = commands_in("platforms.md", "Red Hat's QEMU")
    host.run("sh", "-ec", attach)
    shell = host.boot("press")
    await_bound(shell)
    before = json.loads(shell.sh("test -s /dev/cotime-region && cotime now --json"))
    host.virsh("save", "press", shared / "saved")
    host.virsh("restore", shared / "saved")
    shell = host.shell()
    await_bound(shell)
    assert json.loads(shell.sh("cotime now --json"))["disruptions"] > before["disruptions"]

    shell.send("reboot -f")
    shell.output_and_status()
    await_bound(shell)


def test_a_vm_that_could_not_be_marked_after_a_load_neither_starts_nor_is_saved(power_on, shared):
    host = power_on("one", days=1)
    host.define("press")
    before = host.virsh("dumpxml", "press")
    host.cotime("attach", "press", "--carrier", "nvdimm")
    host.cotime("attach", "--all")
    host.virsh("start", "press")
    assert [vms(host)["press"][key] for key in ("carrier", "vouched", "hazard")] == ["nvdimm", True, None]

    [watcher] = watchers(host)
    host.run("sh", "-c", f"kill -KILL {watcher}")
    wait_for(lambda: not watchers(host), 10, "end of the watcher")
    assert "cannot be saved or migrated" in vms(host)["press"]["hazard"]
    host.virsh("save", "press", shared / "saved", expect=1)
    host.virsh("destroy", "press")

    host.fill_shared_memory()
    assert "could not be told" in host.virsh("start", "press", expect=1)
    (host.root / "dev/shm/filler").unlink()
    host.run("mount", "--bind", "/dev/null", "/usr/bin/cotime")
    assert "DBus" in host.virsh("start", "press", expect=1)
    host.run("umount", "/usr/bin/cotime")

    host.cotime("detach", "press")
    assert host.virsh("dumpxml", "press") == before
