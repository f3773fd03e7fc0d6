"""A guest on a real-time kernel is restored at the worst moments."""

import re

import pytest

from image import REAL_TIME_KERNEL
from known_bug import known_bug, the_bug
from libvirt_guest import Guest
from libvirt_host import guests
from rig import wait_for


@known_bug("restored-real-time-guest-hangs-at-its-end")
@pytest.mark.parametrize("command", ["systemctl poweroff", "reboot -f"], ids=["lockdown", "forced"])
def test_a_restored_guest_ends(power_on, shared, command):
    def waits_for_the_device():
        said = guest.shell.console.read_text(errors="replace")
        return re.search("(?s)virtio_pmem_flush.*device_shutdown", said)

    guest = Guest(power_on, shared, REAL_TIME_KERNEL, "lockdown=confidentiality")
    guest.start_agent()
    guest.save_and_restore()
    guest.shell.sh("cd /proc/sys/kernel; echo 7 >printk; echo -1 >hung_task_warnings; "
                   "echo 2 >hung_task_timeout_secs")
    guest.begin_to_end(command)
    wait_for(lambda: guest.is_off() or waits_for_the_device(), 120, "end, or the kernel's trace of the hang")
    ended = guest.is_off()
    assert not re.search("Kernel panic|Oops", guest.shell.console.read_text(errors="replace"))
    if not ended:
        assert guest.state() == "running"
        guest.host.virsh("destroy", "press")
        assert guest.is_off() and guests(guest.host) == []
    with the_bug():
        assert ended


def test_a_guest_that_is_restored_while_it_mounts_its_region_gets_a_clock(power_on, shared):
    """A pipe in place of the file system's image holds the mount until the restore is over."""
    guest = Guest(power_on, shared, REAL_TIME_KERNEL)
    image = "/usr/share/cotime/region.img"
    guest.shell.sh(f"udevadm settle; mv {image} /run/image; mkfifo {image} /run/held /run/restored")
    guest.shell.sh(f"(mv /run/image {image}; echo >/run/held; cat /run/restored {image}) >{image} &")
    guest.shell.sh("systemctl start --no-block cotime-guest; cat /run/held")
    guest.save_and_restore()
    guest.shell.sh("true >/run/restored")
    wait_for(guest.has_bound, 30, "bound")


def test_a_file_system_that_restores_take_away_during_the_mount_is_written_again(power_on, shared):
    """One comes just before the partition table is read, and one when ext4 has been mounted."""
    guest = Guest(power_on, shared, REAL_TIME_KERNEL, "lockdown=confidentiality")
    tools = ("blockdev", "mv")
    hold_once = "{0}() {{ unset -f {0}; echo >/run/held; cat /run/restored; {0} $*; }}; "
    script = "".join(map(hold_once.format, tools)) + ". $0"
    guest.shell.sh(f"mkfifo /run/held /run/restored /run/status; (sh -c '{script}' "
                   "/usr/libexec/cotime/mount-region; echo $? >/run/status) >/dev/console 2>&1 &")
    for _ in tools:
        guest.shell.sh("timeout 60 cat /run/held")
        guest.save_and_restore()
        guest.shell.sh("true >/run/restored")
    assert guest.shell.sh("timeout 60 cat /run/status") == "0"
    guest.start_agent()


def test_a_disk_that_is_plugged_in_during_the_rescan_stays(power_on, shared):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL, "modprobe.blacklist=virtio_pmem")
    (disk := shared / "disk").write_bytes(bytes(1 << 20))
    disk.chmod(0o666)
    guest.shell.sh("udevadm settle")
    guest.save_and_restore()
    guest.shell.sh("cd $(dirname $(grep -lx 0x105b /sys/bus/pci/devices/*/device)); "
                   "systemctl start --no-block cotime-region; while [ -e device ]; do :; done")
    guest.host.virsh("attach-disk", "press", disk, "vdb", "--live")
    guest.shell.sh("systemctl start cotime-region")
    wait_for(lambda: guest.shell.attempt("test -e /sys/block/vdb")[1] == 0, 15, "disk")


def test_a_removed_device_stays_away_after_a_restore(power_on, shared):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL)
    removed = "/sys/bus/pci/devices/0000:00:1f.3"
    guest.shell.sh(f"udevadm settle; echo 1 >{removed}/remove")
    guest.save_and_restore()
    guest.shell.sh(f"test ! -e {removed} && systemctl start cotime-region")
    assert guest.shell.attempt(f"test -e {removed}")[1] == 1
