"""A plugin of pytest. It copies a failed test's folders to $COTIME_EVIDENCE, and removes all of them."""

import contextlib
import os
import re
import shutil
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest

LARGEST_FILE = 256 << 20  # Anything larger is a VM's disk or memory.
failed = set()
present = None  # The test that is running.


def mount_points():
    return {Path(line.split()[4]) for line in Path("/proc/self/mountinfo").read_text().splitlines()}


def keep(folder, name):
    """Copies the plain files. A file system that a test has mounted may hang, so none is entered."""
    if not (evidence := os.environ.get("COTIME_EVIDENCE")):
        return
    mounts, pending = mount_points(), [folder]
    while pending:
        path = pending.pop()
        with contextlib.suppress(OSError):  # Tests make files that cannot be read.
            found = path.lstat()
            if stat.S_ISDIR(found.st_mode):
                pending += [entry for entry in path.iterdir() if entry not in mounts]
            elif stat.S_ISREG(found.st_mode) and found.st_size <= LARGEST_FILE:
                copy = Path(evidence, name, path.relative_to(folder))
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(path, copy)


@contextlib.contextmanager
def scratch_folder(parent=None):
    """For a fixture that needs a shorter path than `tmp_path`, or another file system."""
    with tempfile.TemporaryDirectory(prefix="cotime-test-", dir=parent) as name:
        try:
            yield Path(name)
        finally:
            if present in failed:
                case = re.sub(r"[^\w.-]+", "_", present.partition("::")[2])[:200]
                keep(Path(name), f"{case}/{name.strip('/').replace('/', '-')}")


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config):
    """By itself pytest keeps the folders of its last three runs, whether they passed or not."""
    if config.option.basetemp:
        return
    base = Path(tempfile.mkdtemp(prefix="pytest-"))
    config.option.basetemp = base / "run"

    def finish():
        if failed:
            keep(base / "run", "tmp_path")
        if not any(base in mount.parents for mount in mount_points()):  # What is mounted there is not ours.
            subprocess.run(["find", base, *"-type d ! -perm -700 -exec chmod u+rwx {} ;".split()])
            shutil.rmtree(base, ignore_errors=True)

    config.add_cleanup(finish)


def pytest_runtest_logstart(nodeid):
    global present
    present = nodeid


def pytest_runtest_logreport(report):
    if report.failed:
        failed.add(report.nodeid)
