"""Runs the built programs by hand."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

os.environ["COTIME_TIME_SOURCE"] = "off"  # No daemon of a test may ask this machine's ptp4l or chronyd.

SOURCE = Path(__file__).resolve().parents[2]
PREFIX = Path(os.environ.get("COTIME_PREFIX", SOURCE / "build")).resolve()
WITNESS = PREFIX / "tests/witness"
PACKAGES = PREFIX / "packages"
LIBRARIES = "usr/lib/x86_64-linux-gnu"
# The environment of a Python program that imports cotime.
WITH_BINDING = os.environ | {"PYTHONPATH": str(PREFIX / "lib/python3/dist-packages"),
                             "LD_LIBRARY_PATH": str(PREFIX / "lib")}


def run(*command, expect=0, **options):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, **options)
    assert result.returncode == expect, f"{command}\n{result.stdout[-4000:]}\n{result.stderr[-4000:]}"
    return result


def cotime(*arguments, expect=0):
    return run(PREFIX / "bin/cotime", *arguments, expect=expect, timeout=60)


def unpack(*packages):
    return Path(run(SOURCE / "scripts/unpack", *packages).stdout.strip())


def wait_for(condition, seconds, what):
    """A file that the condition reads may take as long to appear."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            if result := condition():
                return result
        except FileNotFoundError:
            if time.monotonic() >= deadline:
                raise
        else:
            assert time.monotonic() < deadline, f"no {what} within {seconds} s"
        time.sleep(0.02)


def of_each_thread(pid, name):
    """That file of /proc, by thread id. Threads for disk work come and go, so some may be missing."""
    texts = {}
    for thread in Path(f"/proc/{pid}").glob("task/*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            texts[int(thread.name)] = (thread / name).read_text()
    return texts


def responders_of(daemon):
    return sorted(thread for thread, name in of_each_thread(daemon.pid, "comm").items() if "timing" in name)


def daemon_command(regions, folder):
    return [PREFIX / "bin/cotime-host", "--regions", regions, "--state", folder / "host", "--metrics", "off"]


def agent_command(regions, folder):
    return [PREFIX / "bin/cotime-guest", "--regions", regions, "--name", "press", "--clock", folder / "clock",
            "--state", folder / "guest"]


class Witness:
    """A judge of witness.cpp. Each tally that it returns has been checked for honesty and order."""

    def __init__(self, start, role, path):
        self.process = start([WITNESS, role, path], stdout=subprocess.PIPE)
        self.process.stdout.readline()

    def tally(self):
        self.process.send_signal(signal.SIGUSR1)
        tally = json.loads(self.process.stdout.readline())
        assert tally["dishonest"] == 0 and tally["backwards"] == 0, tally
        return tally

    def watch(self, seconds):
        """The tally of the coming seconds alone."""
        self.tally()
        time.sleep(seconds)
        return self.tally()


def extract_packages(root, *names, packages=PACKAGES):
    for name in names:
        [package] = packages.glob(f"{name}_*.deb")
        run("dpkg-deb", "--extract", package, root)
    return root
