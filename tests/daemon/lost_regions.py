"""For the tests of regions that are lost while somebody may still have them."""

import json
import shutil
import subprocess
import time
from datetime import datetime, timezone

from holders import DAEMON, VOID, Device, as_user
from plant import Plant
from rig import PREFIX, daemon_command, run, wait_for

BARE_RECORD = 8 * 8193  # The size of a `daemon.lock` in which no daemon has noted its reference.


def mark_as_owner(plant, who):
    tool = shutil.copy(PREFIX / "bin/cotime", plant.folder)  # The build may be out of its reach.
    return subprocess.run([tool, "mark", who, "--regions", plant.regions], capture_output=True, text=True,
                          check=False, **as_user(DAEMON))


def mapping(path):
    return f"file = open('{path}', 'r+b'); memory = mmap.mmap(file.fileno(), 0)"


def delete_as_the_daemon_watches(plant: Plant, press: Device) -> None:
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    press.path.unlink()
    wait_for(lambda: press.signal() & VOID, 10, "the daemon to see the loss")


def verdict_of(plant: Plant, moment: str, *guest: str) -> str:
    """A command that fails exits 3 too, but prints no verdict."""
    result = subprocess.run([PREFIX / "bin/cotime", "audit", *guest, "--regions", plant.regions, "--json",
                             "--since", moment, "--until", moment], capture_output=True, check=False)
    verdict = str(json.loads(result.stdout)["verdict"])
    assert result.returncode == {"good": 0, "bad": 1, "unknown": 3}[verdict], result
    return verdict


def good_moment_of_steady(plant: Plant) -> str:
    plant.wait_for_logs()
    for _ in range(600):
        moment = datetime.now(timezone.utc).isoformat()
        if verdict_of(plant, moment, "steady") == "good":
            return moment
        time.sleep(0.1)
    raise AssertionError("no good moment")


def hosts_verdict(plant: Plant) -> str:
    """Of a moment at which the guest `steady` is good."""
    return verdict_of(plant, good_moment_of_steady(plant))


def start_daemon_that_cannot_search(plant: Plant, metrics: str = "off") -> None:
    _, *flags = daemon_command(plant.regions, plant.folder)
    flags[flags.index("--metrics") + 1] = metrics
    run("chown", "-R", str(DAEMON), plant.folder / "host")
    if not (program := plant.folder / "cotime-host").exists():
        shutil.copy(PREFIX / "bin/cotime-host", program)
    plant.daemon = plant.start(program, *flags, **as_user(DAEMON))
