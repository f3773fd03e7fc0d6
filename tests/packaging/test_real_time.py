"""A guest on Debian's PREEMPT_RT kernel, in lockdown, after a plain `cotime attach`. All is judged."""

import json
import shutil
import time

from image import REAL_TIME_KERNEL, Image
from moving_guest import Guest
from rig import PREFIX, wait_for
from vm import CAN_SYNC, assert_all_synced

MOUNT_POST = ("disk=$(ls /sys/bus/pci/devices/*:10.0/virtio*/ndbus*/region*/*/block | grep ^pmem) && "
              "mkdir /post && mount -t ext4 -o dax,nobarrier /dev/${disk}p1 /post && chmod 666 /post/region")
TICKS_RISE = "/fired|missed/ { tick = int($2 / 1e6); if (tick <= last) exit 1; last = tick }"
FORGET_FILES = "sync; echo 3 >/proc/sys/vm/drop_caches"


class RealTimeGuest(Guest):
    """It has no /dev/dax for the post either, so that is a second pmem device with a file system."""

    def make_image(self, folder):
        image = Image(folder, kernel=REAL_TIME_KERNEL)
        for file in ("examples/actuator", "tests/posting.so"):
            shutil.copy(PREFIX / file, image.root / "usr/bin")
        return image

    def make_post(self, file):
        file.write_bytes((PREFIX / "packaging/region.img").read_bytes().ljust(32 << 20, b"\0"))
        file.chmod(0o666)
        return file

    def find_post(self):
        wait_for(lambda: self.shell.attempt("test -s /dev/cotime-region")[1] == 0, 120, "region")
        self.shell.sh(MOUNT_POST)
        return "/post/region"


def test_it_is_synced_through_a_restore_a_migration_and_a_reboot(power_on, shared):
    home = power_on("one", days=1)
    guest = RealTimeGuest(home, shared)
    assert "PREEMPT_RT" in guest.shell.sh("uname -v")
    assert "[confidentiality]" in guest.shell.sh("cat /sys/kernel/security/lockdown")
    assert guest.shell.show("cotime-guest", "NRestarts") == "0"
    assert "Permission denied" in guest.shell.attempt("su nobody -c ': >>/dev/cotime-region'")[0]

    guest.save(shared / "saved")
    time.sleep(2)
    guest.restore(shared / "saved")
    assert not guest.recovers("after a restore")
    guest.migrate_to(power_on("two", days=2))
    assert guest.recovers("after a migration")

    # The device is new, and has no file system on it now.
    for step in ("stop", "start"):
        guest.shell.sh(f"systemctl {step} cotime-guest; {FORGET_FILES}")
    guest.judge.recovers(guest.shell, "after the agent's restart")
    assert json.loads(guest.shell.sh("su nobody -c 'cotime now --json'"))["error_ns"] < 1_000_000
    assert "error" not in guest.shell.sh("dmesg | grep -i -e ext4 -e pmem").lower()

    # The second time, the device has what the first boot wrote.
    for _ in range(2):
        guest.reboot("systemctl reboot; sleep 600")


def test_the_actuator_goes_safe_at_a_restore_and_fires_again(power_on, shared):
    """From its start, every reading that the judge gets is one of the actuator's."""
    guest = RealTimeGuest(power_on("one", days=1), shared)
    guest.shell.sh("kill $(pidof witness); POST=/post/region LD_PRELOAD=/usr/bin/posting.so actuator "
                   ">/run/events 2>/run/complaints &")
    wait_for(lambda: guest.shell.attempt("! pidof witness && test -s /run/events")[1] == 0 or not CAN_SYNC,
             60, "event")
    guest.tally = guest.judge.recovers(guest.shell, "with the actuator", 20)
    assert_all_synced(guest.judge.watch(5))

    guest.save(shared / "saved")
    time.sleep(2)
    guest.restore(shared / "saved")
    assert not guest.recovers("after a restore")
    assert_all_synced(guest.judge.watch(5))

    guest.shell.sh("kill $(pidof actuator); while pidof actuator; do sleep 0.1; done")
    assert guest.shell.sh("cat /run/complaints") == ""
    print(guest.shell.sh("cut -d ' ' -f 1 /run/events | sort | uniq -c"))
    guest.shell.sh(f"awk '{TICKS_RISE}' /run/events")
    story = guest.shell.sh("grep -v missed /run/events | cut -d ' ' -f 1 | uniq").split()
    assert story == ["armed", "fired", "safe"] * 2 or not CAN_SYNC

    guest.shell.send("systemctl poweroff")  # Lockdown forbids the way round the dead device.
    wait_for(lambda: "virsh destroy" in guest.shell.console.read_text(errors="replace"), 120, "last word")
