"""Calibration passes between this release's programs and an earlier one's, in any order and back again.

$COTIME_OLD_PREFIX names where an earlier release is installed. By default its packages are unpacked.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from asking import ask
from prerequisites import require
from rig import PREFIX, wait_for

VALUES = ("frequency_ppb", "asymmetry_ns")


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    if prefix := os.environ.get("COTIME_OLD_PREFIX"):
        return Path(prefix)
    packages = sorted(PREFIX.glob("packages-0.*/complete"))
    require(packages, "an earlier release's packages")
    root = tmp_path_factory.mktemp("old")
    for package in packages[-1].parent.glob("*.deb"):
        subprocess.run(["dpkg-deb", "--extract", package, root], check=True)
    return root / "usr"


def start(plant, daemon, agent):
    libraries = ":".join(str(library.parent) for library in agent.glob("lib/*/libcotime.so.0"))
    plant.start(daemon / "bin/cotime-host", "--regions", plant.regions, "--state", plant.folder / "host",
                "--metrics", "off")
    plant.start(agent / "bin/cotime-guest", "--regions", plant.regions, "--name", "press",
                "--clock", plant.clock("press"), "--state", plant.folder / "press",
                env={**os.environ, "LD_LIBRARY_PATH": libraries})


def in_both_copies(plant):
    shown = ask(plant, "show")
    return shown if shown.get("guest_copy") == shown.get("host_copy") == "ok" else None


@pytest.mark.parametrize("lost", [None, "press", "host"])
def test_no_record_is_lost_on_the_way_up_or_back(plant, old, lost):
    new, saved = PREFIX, None
    for daemon, agent in [(old, old), (new, old), (new, new), (old, new), (old, old), (old, new), (new, new),
                          (new, old), (old, old), (new, new), (old, old)]:
        start(plant, daemon, agent)
        if saved:
            shown = wait_for(lambda: in_both_copies(plant), 20, "record in both copies")
            # The agent may have saved a later version by itself.
            assert shown["version"] >= shown["started_from"] >= saved["version"]
            assert shown["version"] > saved["version"] or all(shown[key] == saved[key] for key in VALUES)
        before, saved = saved, wait_for(lambda: ask(plant, "save"), 30, "save")
        assert not before or saved["version"] > before["version"]
        for process in plant.processes:
            plant.kill(process)
        assert not list(plant.folder.glob("*/calibration.db.damaged*"))
        if lost:
            shutil.rmtree(plant.folder / lost)
