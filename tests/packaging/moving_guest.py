"""A Linux VM under libvirt that is saved, restored and migrated, and the judge of its readings."""

import json
import time
from pathlib import Path

from image import Image
from vm import Judge, dax_post, make_post, start_relay

ON_TSC = Path("/sys/devices/system/clocksource/clocksource0/current_clocksource").read_text().strip() == "tsc"


class Guest:
    """It has the packages' default settings."""

    def __init__(self, host, shared, *attach_options):
        image = self.make_image(shared / "image")
        image.enable("cotime-guest")
        self.post = self.make_post(shared / "post")
        host.define_linux("press", image.pack(), self.post, "lockdown=confidentiality")
        host.cotime("attach", "press", *attach_options)
        self.host = host
        self.judge = Judge(host.start_on_its_clock, self.post)
        self.shell = host.boot("press")
        self.await_clock()

    user = "plc"
    make_image = staticmethod(Image)
    make_post = staticmethod(make_post)

    def find_post(self):
        return dax_post(self.shell)

    def await_clock(self):
        start_relay(self.shell, self.find_post(), self.user)
        self.tally = self.judge.recovers(self.shell, "after boot", 20)

    def reboot(self, command="reboot -f"):
        self.shell.send(command)
        self.shell.output_and_status()
        self.await_clock()

    def resume_on(self, host, forget=False):
        """The guest has been loaded there, and is paused."""
        if forget or host is not self.host:
            self.judge.process.kill()
            self.judge.process.wait()
            self.judge = Judge(host.start_on_its_clock, self.post)
        self.host = host
        self.shell = host.shell()
        host.virsh("resume", "press")

    def recovers(self, after):
        """Returns whether the epoch has changed."""
        before, self.tally = self.tally, self.judge.recovers(self.shell, after)
        assert self.tally["disruptions"] > before["disruptions"]
        return self.tally["epoch"] != before["epoch"]

    def save(self, file):
        with self.judge.between_readings():
            self.host.virsh("save", "press", file)

    def restore(self, file, host=None):
        (host or self.host).virsh("restore", "--paused", file)
        self.resume_on(host or self.host)

    def has_no_bound(self):
        tally = self.judge.watch(2)
        return tally["readings"] > 0 and tally["bounded"] == 0

    def status(self):
        return json.loads(self.shell.attempt("cotime status --json")[0])

    def oscillator(self):
        return self.status()["oscillator"]

    def migrate_to(self, host):
        with self.judge.between_readings():
            self.host.virsh("migrate", "--live", "--suspend", "--unsafe", "--persistent", "--undefinesource",
                            "press", host.uri, f"unix://{host.shared}/migration-{time.monotonic_ns()}")
        self.resume_on(host)

    def calibration(self):
        return json.loads(self.shell.sh("cotime calibration save --json"))
