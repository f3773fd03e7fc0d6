"""These tests run under bench/with-clock, which provides a real daemon and agent."""

import os
import subprocess
import time
from pathlib import Path

import cotime
import pytest


@pytest.fixture
def prefix():
    return Path(os.environ["COTIME_PREFIX"])


@pytest.fixture
def installed(prefix, tmp_path):
    """A prefix with the library alone."""
    folder = tmp_path / "prefix"
    subprocess.run(["cmake", "--install", prefix / "src/library/api", "--prefix", folder], check=True)
    return folder


@pytest.fixture
def clock():
    with cotime.Clock() as opened:
        deadline = time.monotonic() + 10
        while opened.now().status != cotime.Status.SYNCED:
            assert time.monotonic() < deadline
            time.sleep(0.01)
        yield opened


@pytest.fixture
def mark(prefix):
    command = [prefix / "bin/cotime", "mark", "guest", "--regions", os.environ["COTIME_REGIONS"]]
    return lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
