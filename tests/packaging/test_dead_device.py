"""A restore leaves a guest's pmem device without its registers, and a suspend without its queue."""

from image import REAL_TIME_KERNEL, STOCK_KERNEL
from known_bug import known_bug, the_bug
from libvirt_guest import Guest
from rig import wait_for

UNWANTED = "/sys/bus/pci/devices/0000:00:1f.3"


def test_a_guest_that_is_restored_before_its_driver_is_loaded_gets_a_clock(power_on, shared):
    guest = Guest(power_on, shared, STOCK_KERNEL, "modprobe.blacklist=virtio_pmem")
    guest.save_and_restore()
    guest.shell.sh("modprobe virtio_pmem")
    assert "no agent has used its region" in guest.host.run("cotime", "vms").stdout
    guest.start_agent()
    wait_for(lambda: guest.host.cotime("vms")["vms"][0]["agent_seen"], 10, "sign of the agent")


def test_a_boot_that_is_restored_before_the_driver_gets_a_clock_and_keeps_a_device_removed(power_on, shared):
    wanted = "systemd.wants=cotime-guest.service systemd.wants=remove.service"
    guest = Guest(power_on, shared, STOCK_KERNEL, f"modprobe.blacklist=virtio_pmem {wanted}", {
        "test.service.d/early.conf": "[Unit]\nDefaultDependencies=no\n",
        "cotime-region.service.d/hold.conf":
            "[Service]\nTimeoutStartSec=infinity\nExecStartPre=sh -c 'until rm /run/go; do sleep 1; done'\n",
        "remove.service": "[Unit]\nDefaultDependencies=no\nAfter=systemd-udev-trigger.service\n"
                          "Before=sysinit.target\n"
                          f"[Service]\nType=oneshot\nExecStart=sh -c 'echo 1 >{UNWANTED}/remove'\n"})
    guest.save_and_restore()
    guest.shell.sh("touch /run/go")
    guest.start_agent()
    guest.shell.sh(f"test ! -e {UNWANTED}")


@known_bug("rescan-brings-back-removed-devices")
def test_a_package_that_comes_later_asks_for_a_reboot_rather_than_bring_a_device_back(power_on, shared):
    guest = Guest(power_on, shared, STOCK_KERNEL, "modprobe.blacklist=virtio_pmem")
    guest.shell.sh(f"echo 1 >{UNWANTED}/remove")
    guest.save_and_restore()
    complaint, status = guest.shell.attempt("/usr/libexec/cotime/mount-region 2>&1")
    assert status == 1 and "Reboot" in complaint
    guest.shell.sh(f"test ! -e {UNWANTED}")
    started = guest.shell.attempt("systemctl start cotime-guest")[1] == 0
    guest.shell.sh(f"test ! -e {UNWANTED}")
    if not started:
        assert not guest.has_bound()
        assert "Reboot" in guest.shell.sh("journalctl --sync; journalctl -u cotime-region")
        guest.shell.sh("reboot -f")
        guest.start_agent()
    with the_bug():
        assert started


def test_a_real_time_guest_gets_a_clock_after_a_restore_and_switches_off_after_another(power_on, shared):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL)
    guest.shell.sh("udevadm settle")
    guest.save_and_restore()
    guest.start_agent()
    guest.save_and_restore()
    guest.shell.sh("(sync /dev/pmem0 && touch /run/flushed) >/dev/null 2>&1 &")  # As `parted -l` does.
    wait_for(lambda: guest.shell.attempt("test -e /run/flushed")[1] == 0, 30, "end of a flush")
    for command in ("power-off", "power-off --reboot"):  # They act only at the end of a shutdown.
        assert guest.shell.attempt(f"/usr/libexec/cotime/{command}")[1] == 2
    guest.end("systemctl poweroff")


def test_a_real_time_guest_goes_on_through_a_freeze_and_reboots_after_a_suspend(power_on, shared):
    def exchanges():
        [row] = guest.host.cotime("status")["guests"]
        return row["paths"]["lane"]["exchanges"]

    guest = Guest(power_on, shared, REAL_TIME_KERNEL)
    guest.start_agent()
    # As QEMU's guest agent does: whatever is mounted from a block device.
    guest.shell.sh("for path in $(awk '$3 !~ /^0:/ { print $5 }' /proc/self/mountinfo); "
                   "do fsfreeze --freeze $path || exit; done; sync; sleep 1")
    before = exchanges()
    wait_for(lambda: exchanges() > before, 10, "exchange")

    guest.suspend_and_wake()
    guest.end("systemctl reboot")
