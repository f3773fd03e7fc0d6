"""Runs the built programs by hand."""

import os
import subprocess
import time
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
PREFIX = Path(os.environ.get("COTIME_PREFIX", SOURCE / "build")).resolve()
WITNESS = PREFIX / "tests/witness"


def run(*command, expect=0, **options):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, **options)
    assert result.returncode == expect, f"{command}\n{result.stdout[-4000:]}\n{result.stderr[-4000:]}"
    return result


def cotime(*arguments, expect=0):
    return run(PREFIX / "bin/cotime", *arguments, expect=expect, timeout=60)


def unpack(package):
    return Path(run(SOURCE / "scripts/unpack", package).stdout.strip())


def wait_for(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"no {what} within {seconds} s"
        time.sleep(0.02)
    return result


def daemon_command(regions, folder):
    return [PREFIX / "bin/cotime-host", "--regions", regions, "--state", folder / "host", "--metrics", "off"]


def agent_command(regions, folder):
    return [PREFIX / "bin/cotime-guest", "--regions", regions, "--name", "press", "--clock", folder / "clock",
            "--state", folder / "guest"]
