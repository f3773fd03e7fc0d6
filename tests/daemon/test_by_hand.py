"""A daemon and an agent on the real counter, for faults that no scenario can describe."""

import ctypes
import mmap
import os
import subprocess
import time

import pytest
from lab import PREFIX

SYNCED = 2
SECOND = 1_000_000_000
FIRST_OFFSET = 1000 * SECOND
# The daemon checks its reference four times a millisecond; the rest is for a busy machine's scheduler.
TIME_TO_NOTICE = SECOND // 10


class Reading(ctypes.Structure):
    _fields_ = [
        ("time_ns", ctypes.c_int64),
        ("error_ns", ctypes.c_int64),
        ("status", ctypes.c_int32),
        ("disruptions", ctypes.c_uint32),
        ("epoch", ctypes.c_uint64),
    ]


def raw_ns():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Pair:
    def __init__(self, folder):
        *self.cores, daemon_core = sorted(os.sched_getaffinity(0))
        (folder / "offset").write_bytes(bytes(8))
        with (folder / "offset").open("r+b") as file:
            self.offset = ctypes.c_int64.from_buffer(mmap.mmap(file.fileno(), 8))
        self.offset.value = FIRST_OFFSET
        self.folder = folder
        self.daemon_command = [PREFIX / "bin/cotime-host", "--regions", folder / "regions"]
        self.daemon_command += ["--state", folder / "host", "--cpu", str(daemon_core), "--metrics", "off"]
        self.daemon_command += ["--reference", "tai", "--steering-limit-ppm", "1"]
        preload = {"LD_PRELOAD": str(PREFIX / "tests/steppable-tai.so"), "TAI_OFFSET": str(folder / "offset")}
        self.daemon = subprocess.Popen(self.daemon_command, env=os.environ | preload)
        self.agent = subprocess.Popen(self.agent_command("clock"))
        self.library = ctypes.CDLL(str(PREFIX / "lib/libcotime.so"))
        self.library.cotime_now.restype = Reading
        self.clock = ctypes.c_void_p()
        self.latest_ns = 0

    def agent_command(self, clock):
        pinned = ["taskset", "-c", ",".join(map(str, self.cores)), PREFIX / "bin/cotime-guest"]
        places = ["--regions", self.folder / "regions", "--clock", self.folder / clock]
        return [*pinned, *places, "--state", self.folder / "guest", "--name", "press"]

    def open(self):
        give_up = raw_ns() + 10 * SECOND
        while self.library.cotime_open(bytes(self.folder / "clock"), ctypes.byref(self.clock)) != 0:
            assert raw_ns() < give_up
            time.sleep(0.01)

    def watch(self, span_ns, offset_ns=None):
        """Checks order on each reading, and its bound if the true offset is given. Returns the statuses."""
        statuses = []
        until = raw_ns() + span_ns
        while (before := raw_ns()) < until:
            reading = self.library.cotime_now(self.clock)
            after = raw_ns()
            assert reading.time_ns >= self.latest_ns
            self.latest_ns = reading.time_ns
            if offset_ns is not None and reading.status != 0:
                assert before - reading.error_ns <= reading.time_ns - offset_ns <= after + reading.error_ns
            statuses.append(reading.status)
            time.sleep(0.0005)
        return statuses


@pytest.fixture
def pair(tmp_path):
    pair = Pair(tmp_path)
    try:
        pair.open()
        assert pair.watch(SECOND * 3 // 2, FIRST_OFFSET)[-1] == SYNCED
        yield pair
        assert (pair.daemon.poll(), pair.agent.poll()) == (None, None)
    finally:
        for process in (pair.daemon, pair.agent):
            process.kill()
            process.wait()


@pytest.mark.parametrize("step_ns", [5_000, -5_000, 5 * SECOND, -SECOND // 4])
def test_a_reference_that_steps_ends_synced_and_never_sends_a_guest_back(pair, step_ns):
    pair.offset.value += step_ns
    assert min(pair.watch(TIME_TO_NOTICE)) < SYNCED
    assert pair.watch(2 * SECOND, FIRST_OFFSET + step_ns)[-1] == SYNCED


def test_a_reference_that_cannot_be_read_ends_synced_until_it_is_back(pair):
    pair.offset.value = -1
    pair.watch(TIME_TO_NOTICE, FIRST_OFFSET)
    assert SYNCED not in pair.watch(SECOND // 2, FIRST_OFFSET)
    pair.offset.value = FIRST_OFFSET
    assert pair.watch(2 * SECOND, FIRST_OFFSET)[-1] == SYNCED


@pytest.mark.parametrize("second", ["daemon", "agent on the page", "agent on the region"])
def test_a_second_owner_is_refused_by_naming_the_first(pair, second):
    clock = "clock" if "page" in second else "other"
    command = pair.daemon_command if second == "daemon" else pair.agent_command(clock)
    result = subprocess.run(command, capture_output=True, text=True, timeout=10, check=False)
    assert result.returncode == 3
    assert f"pid {(pair.daemon if second == 'daemon' else pair.agent).pid}" in result.stderr
    assert set(pair.watch(SECOND // 5, FIRST_OFFSET)) == {SYNCED}
