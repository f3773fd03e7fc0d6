"""Save, restore, snapshot revert and migration under libvirt. Only the hook marks. Each reading is judged."""

import time

from moving_guest import ON_TSC, Guest
from rig import wait_for

OSCILLATOR_WITH_PASS = "shared" if ON_TSC else "own"


def test_a_restore_or_a_revert_needs_no_step_and_a_host_that_is_behind_needs_consent(power_on, shared):
    host = power_on("one", days=1)
    guest = Guest(host, shared)
    guest.save(shared / "saved")
    when_saved = guest.tally
    for restore in ("after a restore", "after a second restore of the same file"):
        time.sleep(2)
        guest.tally = when_saved
        guest.restore(shared / "saved")
        assert not guest.recovers(restore)
        guest.save(shared / "later")

    host.stop_daemon()
    guest.restore(shared / "later")
    assert guest.has_no_bound()
    host.start_daemon()
    guest.judge.recovers(guest.shell, "after a restore with no daemon, and the daemon's start")
    guest.save(shared / "later")

    host.virsh("restore", "--paused", shared / "later")
    host.virsh("snapshot-create-as", "press", "monday")
    when_saved = guest.tally
    guest.resume_on(host)
    guest.recovers("after a snapshot")
    with guest.judge.between_readings():
        host.virsh("snapshot-revert", "press", "monday", "--paused")
    guest.resume_on(host)
    guest.tally = when_saved
    assert not guest.recovers("after a revert")

    # libvirt does not tell the hook that this is no cold start. With no word from the host, the guest's clock
    # goes on from the snapshot, so the judge has to forget the readings since.
    with guest.judge.between_readings():
        host.virsh("destroy", "press")
    host.fill_shared_memory()
    host.virsh("snapshot-revert", "press", "monday", "--paused")
    guest.resume_on(host, forget=True)
    assert guest.has_no_bound()
    (host.root / "dev/shm/filler").unlink()
    guest.save(shared / "saved")
    guest.restore(shared / "saved")
    guest.tally = when_saved
    assert not guest.recovers("after a revert that had no region, a save and a restore")

    (host.root / "dev/shm/cotime/guest-press").unlink()
    wait_for(guest.has_no_bound, 10, "end of the deleted region")
    assert "deleted" in host.cotime("vms")["vms"][0]["trouble"]
    guest.save(shared / "saved")
    guest.restore(shared / "saved")
    assert not guest.recovers("after the region's deletion, a save and a restore")

    guest.save(shared / "saved")
    host.power_off()
    guest.restore(shared / "saved", power_on("one", days=0))
    tally = guest.judge.watch(3)
    assert tally["readings"] > 0 and tally["synced"] == 0 and tally["epoch"] == guest.tally["epoch"]
    guest.shell.sh("cotime new-epoch")
    assert guest.recovers("after the host's reboot, and consent")


class Observed(Guest):
    user = "nobody"


def test_an_observer_keeps_its_order_and_returns_to_its_epoch_after_each_restore(power_on, shared):
    guest = Observed(power_on("one", days=1), shared)
    guest.save(shared / "saved")
    when_saved = guest.tally
    for restore in ("after a restore", "after a second restore of the same file"):
        guest.tally = when_saved
        guest.restore(shared / "saved")
        assert not guest.recovers(restore)
        assert guest.tally["falls"] == 0
        guest.save(shared / "later")


def test_with_consent_a_drain_a_reboot_and_the_return_need_no_person(power_on, shared):
    """Only the VM's home has a pass for a shared oscillator."""
    home, away = power_on("one", days=1), power_on("two", days=2)
    home.record_pass()
    guest = Guest(home, shared, "--may-change-epoch")
    at_home = guest.calibration()
    assert guest.oscillator() == OSCILLATOR_WITH_PASS

    guest.migrate_to(away)
    assert guest.recovers("on a host that is ahead")
    assert not list(home.root.glob("dev/shm/cotime/guest-*"))
    while_away = guest.calibration()
    assert while_away["host"] != at_home["host"] and while_away["started_from"] == 0
    assert guest.oscillator() == "own"

    home.power_off()
    home = power_on("one", days=0)
    home.record_pass()
    guest.migrate_to(home)
    assert guest.recovers("back on a host that is now behind")
    back_home = guest.calibration()
    assert back_home["host"] == at_home["host"] and guest.oscillator() == OSCILLATOR_WITH_PASS

    # The same QEMU and region, with a new TSC and an empty disk.
    guest.reboot()
    rebooted = guest.calibration()
    assert rebooted["version"] > rebooted["started_from"] >= back_home["version"]

    # A restore makes a new region, which the standby leaves to the next daemon.
    home.leave_all_to_a_standby()
    guest.save(shared / "saved")
    guest.restore(shared / "saved")
    assert guest.has_no_bound()
    home.start_daemon()
    assert not guest.recovers("after a restore with only the standby, and the daemon's start")
