"""A Linux VM with the packages, attached on a libvirt host."""

import json

from image import Image
from rig import wait_for
from vm import WORKING_BOUND_NS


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
