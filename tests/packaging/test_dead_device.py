"""A restore leaves a guest's pmem device without its registers, and a suspend without its queue."""

import json

from image import REAL_TIME_KERNEL, STOCK_KERNEL, Image
from known_bug import known_bug, the_bug
from rig import wait_for
from vm import WORKING_BOUND_NS

UNWANTED = "/sys/bus/pci/devices/0000:00:1f.3"


class Guest:
    """Unless `arguments` ask for it, its agent is not started at boot, as if the package came later."""

    def __init__(self, power_on, shared, kernel, arguments="", units=None, broken_hook=False):
        self.host = power_on("one", days=1)
        image = Image(shared / "image", kernel=kernel)
        for name, text in (units or {}).items():
            image.write(f"etc/systemd/system/{name}", text)
        self.host.define_linux("press", image.pack(), None, arguments)
        self.host.cotime("attach", "press")
        if broken_hook:
            self.host.run("mount", "--bind", "/dev/null", "/usr/bin/cotime")
        self.shell = self.host.boot("press")

    def state(self):
        return self.host.virsh("domstate", "press").strip()

    def save_and_restore(self):
        self.host.virsh("save", "press", self.host.shared / "saved")
        self.host.virsh("restore", self.host.shared / "saved")
        self.shell = self.host.shell()

    def has_bound(self):
        reading, status = self.shell.attempt("cotime now --json")
        return status == 0 and json.loads(reading)["error_ns"] < WORKING_BOUND_NS

    def start_agent(self):
        self.shell.sh("systemctl start cotime-guest")
        wait_for(self.has_bound, 60, "bound")

    def suspend_and_wake(self):
        self.shell.send("/usr/lib/systemd/systemd-sleep suspend")
        wait_for(lambda: self.state() == "pmsuspended", 60, "suspend")
        self.host.virsh("dompmwakeup", "press")
        self.shell.output_and_status()

    def is_off(self):
        return self.state() == "shut off"

    def begin_to_end(self, command):
        self.host.virsh("set-lifecycle-action", "press", "reboot", "destroy", "--live")
        self.shell.send(command)

    def end(self, command):
        self.begin_to_end(command)
        wait_for(self.is_off, 60, "end")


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
    with the_bug():
        assert guest.shell.attempt("systemctl start cotime-guest")[1] == 0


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
