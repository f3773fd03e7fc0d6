"""What a guest on a real-time kernel still cannot do."""

import pytest

from image import REAL_TIME_KERNEL
from known_bug import known_bug, the_bug
from rig import wait_for
from test_dead_device import Guest


@known_bug("restored-real-time-guest-hangs-at-its-end")
@pytest.mark.parametrize("command, last_words", [
    ("systemctl poweroff", "cannot switch itself off"),
    ("echo '<0>last words' >/dev/kmsg; reboot -f", "last words")], ids=["lockdown", "forced"])
def test_a_restored_guest_ends(power_on, shared, command, last_words):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL, "lockdown=confidentiality")
    guest.start_agent()
    guest.save_and_restore()
    guest.begin_to_end(command)
    wait_for(lambda: guest.is_off() or last_words in guest.shell.console.read_text(errors="replace"), 120,
             "last words")
    with the_bug():
        wait_for(guest.is_off, 10, "end")


@known_bug("restore-during-the-mount-hangs", race=True)
def test_a_guest_that_is_restored_while_it_mounts_its_region_gets_a_clock(power_on, shared):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL)
    guest.shell.sh("udevadm settle; systemctl start --no-block cotime-guest; "
                   "until set -- /run/cotime-region.*; [ -e $1 ] || [ -s /dev/cotime-region ]; "
                   "do usleep 10000; done")
    guest.save_and_restore()
    with the_bug():
        wait_for(guest.has_bound, 30, "bound")


def test_a_disk_that_is_plugged_in_during_the_rescan_stays(power_on, shared):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL)
    (disk := shared / "disk").write_bytes(bytes(1 << 20))
    disk.chmod(0o666)
    guest.shell.sh("udevadm settle")
    guest.save_and_restore()
    guest.shell.sh("bus=$(readlink -f /sys/bus/nd/devices/ndbus0); systemctl start --no-block cotime-region; "
                   "while [ -e $bus ] && [ ! -s /dev/cotime-region ]; do :; done")
    guest.host.virsh("attach-disk", "press", disk, "vdb", "--live")
    guest.shell.sh("systemctl start cotime-region")
    wait_for(lambda: guest.shell.attempt("test -e /sys/block/vdb")[1] == 0, 15, "disk")


@known_bug("rescan-brings-back-removed-devices")
def test_a_removed_device_stays_away_after_a_restore(power_on, shared):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL)
    removed = "/sys/bus/pci/devices/0000:00:1f.3"
    guest.shell.sh(f"udevadm settle; echo 1 >{removed}/remove")
    guest.save_and_restore()
    guest.shell.sh(f"test ! -e {removed} && systemctl start cotime-region")
    with the_bug():
        assert guest.shell.attempt(f"test -e {removed}")[1] == 1
