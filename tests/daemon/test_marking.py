"""`cotime mark` and the sleep hook reach every guest that they can, and fail if they miss one."""

import contextlib
import fcntl
import mmap
import os
import signal
import subprocess
import sys

import pytest
from holders import HELD, PMEM_OFFSET, PMEM_SIZE, VOID, Device
from prerequisites import require_root
from rig import PREFIX, cotime, run, wait_for


@pytest.fixture
def press(plant):
    """Served once, by a daemon that has died since."""
    device = Device(plant, "press")
    plant.start_daemon()
    wait_for(lambda: device.is_served() and plant.on_host("status")["daemon"]["pid"], 10, "service")
    wait_for(lambda: (plant.regions / "daemon.lock").stat().st_size > 65544, 10, "the daemon's note")
    plant.kill(plant.daemon)
    yield device
    device.memory.close()
    device.file.close()


def mark(plant, *who, expect=0):
    return cotime("mark", *who, "--regions", plant.regions, expect=expect)


def sleep_hook(plant, *flags, expect=0):
    return run(PREFIX / "bin/cotime-host", "--regions", plant.regions, "--sleep-hook", "pre", *flags,
               expect=expect, timeout=60)


@contextlib.contextmanager
def lost(plant, device, what):
    if what == "folder":
        require_root()
    device.alias.unlink()
    device.path.unlink()
    if what == "folder":
        plant.regions.rename(plant.regions.with_suffix(".gone"))
    try:
        yield
    finally:
        if what == "folder":
            plant.regions.with_suffix(".gone").rename(plant.regions)


@pytest.mark.parametrize("what", ["region", "folder"])
@pytest.mark.parametrize("who", ["--all", "press"])
def test_a_mark_reaches_a_deleted_region(plant, press, who, what):
    with lost(plant, press, what):
        assert f"process {os.getpid()}" in mark(plant, who).stderr
    assert press.has_dated_marker() and press.signal() & VOID


@pytest.mark.parametrize("what", ["region", "folder"])
def test_the_sleep_hook_reaches_a_deleted_region(plant, press, what):
    with lost(plant, press, what):
        sleep_hook(plant)
    assert press.signal() & (HELD | VOID)


def test_a_deleted_region_is_still_found_once_its_alias_has_gone_to_a_new_one(plant, press):
    press.path.unlink()
    plant.on_host("provision", "press", "--carrier", "pmem")
    mark(plant, "press")
    assert press.has_dated_marker()


@pytest.mark.parametrize("what", ["region", "folder"])
@pytest.mark.parametrize("who", ["--all", "press"])
def test_a_mark_reaches_a_region_that_was_renamed(plant, press, who, what):
    if what == "folder":
        require_root()
    press.memory.close()
    press.alias.unlink()
    moved = press.path if what == "region" else plant.regions
    with press.path.open("r+b") as file, mmap.mmap(file.fileno(), 0):
        aside = moved.rename(plant.regions.with_suffix(".aside"))
        try:
            mark(plant, who)
        finally:
            aside.rename(moved)
    assert press.has_dated_marker() and press.signal() & VOID


def test_a_mark_leaves_the_region_of_another_folder_alone(plant, press):
    require_root()
    (plant.regions / "other").mkdir()
    cotime("mark", "--all", "--regions", plant.regions / "other")
    assert press.signal() % 2**40 == 0 and not press.signal() & VOID


def test_the_sleep_hook_fails_for_a_guest_that_it_misses_and_tells_the_rest(plant, press):
    (plant.regions / "guest-a").write_text("short")
    assert "guest-a" in sleep_hook(plant, expect=2).stderr
    assert press.signal() & HELD


@pytest.mark.parametrize("size", [0, 1 << 20, PMEM_OFFSET + 4096, 16 << 20])
def test_a_pmem_region_that_was_cut_short_is_marked_where_its_guest_looks(plant, press, size):
    press.file.truncate(size)
    mark(plant, "press")
    assert press.has_dated_marker() and press.path.stat().st_size == PMEM_SIZE


def test_a_region_whose_header_was_written_over_is_marked(plant, press):
    os.pwrite(press.file.fileno(), b"rubbish!" * 2, PMEM_OFFSET)
    mark(plant, "press")
    assert press.has_dated_marker()


def test_a_region_that_is_newer_than_the_last_daemon_gets_a_date(plant, press):
    lathe = Device(plant, "lathe")
    mark(plant, "lathe")
    assert lathe.has_dated_marker()


def test_a_marker_without_a_date_is_a_failure(plant, press):
    sleep_hook(plant)
    assert "press: the marker has no date" in mark(plant, "--all", expect=1).stderr
    assert press.signal() % 2**40 != 0


def test_so_is_it_for_the_hook_of_a_cpu_that_comes_online(plant, press):
    hook = [PREFIX / "bin/cotime-host", "--regions", plant.regions, "--mark-guests"]
    run(*hook)
    assert press.has_dated_marker()
    sleep_hook(plant)
    assert "press: the marker has no date" in run(*hook, expect=1).stderr


def test_a_guest_does_not_choose_which_clock_is_read(plant, press):
    process_cpu_time = 2
    os.pwrite(press.file.fileno(), process_cpu_time.to_bytes(8, "little"), PMEM_OFFSET + 152)
    assert "no date" in mark(plant, "press", expect=1).stderr


CUTTER = """
import os, sys, time
file, end = os.open(sys.argv[1], os.O_RDWR), time.monotonic() + 60
while time.monotonic() < end:
    os.ftruncate(file, 0)
    time.sleep(0.00005)
"""


def test_a_region_that_keeps_being_cut_short_leaves_no_other_guest_unmarked(plant, press):
    plant.on_host("provision", "a")
    plant.start(sys.executable, "-c", CUTTER, plant.regions / "guest-a")
    for _ in range(100):
        before = press.signal()
        result = subprocess.run([PREFIX / "bin/cotime", "mark", "--all", "--regions", plant.regions],
                                capture_output=True, text=True, check=False, timeout=60)
        assert result.returncode == 0 or (result.returncode > 0 and "cotime: " in result.stderr)
        assert press.signal() != before and press.has_dated_marker()


def test_marks_take_turns_and_one_that_is_stuck_stops_no_other(plant, press):
    with (plant.regions / "turn.lock").open("w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        assert "stuck" in mark(plant, "press", expect=1).stderr
        assert press.has_dated_marker()
    mark(plant, "press")
    assert not (plant.regions / "turn.lock").exists()


def test_a_mark_whose_reader_has_gone_still_marks(plant, press):
    (plant.regions / "guest-a").write_text("short")
    reading, writing = os.pipe()
    os.close(reading)
    command = [PREFIX / "bin/cotime", "mark", "--all", "--regions", plant.regions]
    status = subprocess.call(command, stderr=writing)
    os.close(writing)
    assert status in (2, -signal.SIGPIPE) and press.has_dated_marker()


def test_an_emptied_lock_stops_neither_program(plant, press):
    os.truncate(plant.regions / "daemon.lock", 0)
    plant.start_daemon()
    plant.boot("lathe")


@pytest.mark.parametrize("history", ["no daemon", "lock deleted", "ring copied"])
def test_a_ring_that_a_vm_has_written_over_stops_no_daemon(plant, history):
    ring = plant.regions / "ring"
    plant.on_host("provision", "vm")
    if history != "no daemon":
        plant.start_daemon()
        wait_for((plant.regions / "timescale").exists, 10, "daemon")
        plant.kill(plant.daemon)
    with ring.open("r+b") as file:
        file.write(b"rubbish!" * 2)
    if history == "lock deleted":
        (plant.regions / "daemon.lock").unlink()
    if history == "ring copied":
        (plant.regions / "copy").write_bytes(ring.read_bytes())
        (plant.regions / "copy").rename(ring)
    plant.start_daemon()
    plant.boot("press")


def test_a_readers_lock_keeps_no_daemon_out_and_lets_no_second_one_in(plant, press):
    with (plant.regions / "daemon.lock").open("rb") as lock:
        fcntl.lockf(lock, fcntl.LOCK_SH)
        plant.start_daemon()
        plant.boot("lathe")
        first = plant.daemon
        assert plant.on_host("status")["daemon"]["pid"] == first.pid
        plant.start_daemon()
        assert plant.daemon.wait(10) == 3
    plant.start_daemon()
    assert plant.daemon.wait(10) == 3 and first.poll() is None


def test_a_readers_lock_lets_no_second_agent_in(plant):
    def second_agent():
        return plant.start(PREFIX / "bin/cotime-guest", "--regions", plant.regions, "--name", "press",
                           "--clock", plant.clock("twin"), "--state", plant.folder / "twin").wait(10)

    plant.start_daemon()
    plant.on_host("provision", "press")
    with (plant.regions / "guest-press").open("rb") as lent:
        fcntl.lockf(lent, fcntl.LOCK_SH)
        plant.boot("press")
        assert second_agent() == 3
    assert second_agent() == 3
