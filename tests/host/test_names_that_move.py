"""`mark`, `provision` and `events` among files that have been moved, or that are not what their names say."""

import contextlib
import mmap
import os
import subprocess
import time
from pathlib import Path

from known_bug import known_bug, the_bug
from prerequisites import require_root
from rig import PREFIX, cotime

DAEMON = 64001
SWAPPER = """
import ctypes, os, sys, time
folder, link, target = map(os.fsencode, sys.argv[1:])
os.symlink(target, link)
swap, end = ctypes.CDLL(None).renameat2, time.monotonic() + 30
while time.monotonic() < end:
    swap(-100, folder, -100, link, 2)
"""


def exit_code_within(seconds, plant, *arguments):
    process = plant.start(PREFIX / "bin/cotime", *arguments, stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL)
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(seconds)
    return None


@known_bug("mark-all-misses-a-moved-region")
def test_a_mark_of_all_reaches_a_moved_region_or_fails(plant):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.daemon)
    plant.kill(plant.agents["press"])
    with (plant.regions / "guest-press").open("rb") as file, \
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as region:
        signal = region[128:136]
        (plant.regions / "guest-press").rename(plant.regions / "saved")
        code = exit_code_within(20, plant, "mark", "--all", "--regions", plant.regions)
        with the_bug():
            assert code != 0 or region[128:136] != signal


@known_bug("any-user-stalls-mark")
def test_many_mappings_of_a_namesake_do_not_hold_up_a_mark(plant):
    def seconds_beside(name):
        with Path(f"{plant.regions}-{name}").open("w+b") as file, contextlib.ExitStack() as mappings:
            file.truncate(4096)
            for _ in range(800):  # Each has a descriptor of its own.
                mappings.enter_context(mmap.mmap(file.fileno(), 0))
            began = time.monotonic()
            assert exit_code_within(10, plant, "mark", "--all", "--regions", plant.regions) in (0, None)
            return time.monotonic() - began

    plant.on_host("provision", "press")
    usual, beside_a_namesake = seconds_beside("other"), seconds_beside("guest-other")
    with the_bug():
        assert beside_a_namesake < usual + 1


@known_bug("root-trusts-the-folder-after-its-check", race=True)
def test_root_follows_no_link_that_takes_the_folders_place(plant):
    require_root()
    plant.regions.chmod(0o1777)
    folder, roots = plant.regions / "folder", plant.regions / "roots"
    folder.mkdir(0o700)
    roots.mkdir(0o700)
    os.chown(folder, DAEMON, DAEMON)
    plant.start("/usr/bin/python3", "-c", SWAPPER, folder, plant.regions / "link", roots,
                user=DAEMON, cwd="/")
    for number in range(100):
        exit_code_within(20, plant, "provision", f"press{number}", "--regions", folder)
        with the_bug():
            assert os.listdir(roots) == []


@known_bug("root-trusts-the-folder-after-its-check")
def test_events_waits_for_no_pipe(plant):
    log = plant.regions / "events/guest-press"
    log.mkdir(parents=True)
    cotime("events", "--regions", plant.regions)
    os.mkfifo(log / "events.jsonl")
    with the_bug():
        assert exit_code_within(3, plant, "events", "--regions", plant.regions) is not None
