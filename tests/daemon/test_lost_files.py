"""Real programs lose a page or a region, and `cotime mark` runs in another time namespace."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest
from namespaces import need
from rig import PREFIX, cotime, run, wait_for

SYNCED = 2
UNBOUNDED = 2**63 - 1
READER = """
import cotime, json, sys, time
clock = cotime.Clock(sys.argv[1])
for _ in sys.stdin:
    before = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    now = clock.now()
    after = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    off = max(before - now.time_ns, now.time_ns - after, 0)
    print(json.dumps({"time": now.time_ns, "error": now.error_ns, "status": int(now.status),
                      "epoch": now.epoch, "off": off}), flush=True)
"""


class Application:
    """Each reading is checked against its bound, and against the last."""

    def __init__(self, plant):
        self.process = plant.start(sys.executable, "-c", READER, plant.clock("press"), stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE, text=True,
                                   env={"PYTHONPATH": PREFIX / "lib/python3/dist-packages"})
        self.last = {"time": 0}
        self.first = self.read()

    def read(self):
        print(file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        assert line, "the application has died"
        now = json.loads(line)
        assert now["off"] <= now["error"] and now["time"] >= self.last["time"]
        self.last = now
        return now

    def wait_for_a_new_epoch(self):
        wait_for(lambda: self.read()["status"] == SYNCED and self.last["epoch"] != self.first["epoch"], 10,
                 "a new epoch")


@pytest.fixture
def served(plant):
    plant.start_daemon()
    plant.boot("press")
    return plant


@pytest.mark.parametrize("file", ["page", "region"])
def test_a_file_that_is_emptied_kills_no_reader_and_is_made_again(served, file):
    application = Application(served)
    os.truncate(served.clock("press") if file == "page" else served.regions / "guest-press", 0)
    application.wait_for_a_new_epoch()
    assert "utc_ns" in served.in_guest("press", "now")


def test_a_marker_reaches_every_reader_after_a_replacement_with_the_agent_down(served):
    busy, idle = Application(served), Application(served)
    served.kill(served.daemon)
    (served.regions / "guest-press").unlink()
    served.start_daemon()
    wait_for(lambda: (served.regions / "guest-press").exists() and busy.read()["status"] == SYNCED and
             served.on_host("status")["guests"][0]["status"] == "SYNCED", 10, "the new region")
    served.kill(served.agents["press"])
    cotime("mark", "press", "--regions", served.regions)
    assert busy.read()["error"] == idle.read()["error"] == UNBOUNDED


def test_a_marker_that_misses_the_readers_of_a_lost_page_and_region_is_not_acknowledged(served):
    application = Application(served)
    for process in served.daemon, served.agents["press"]:
        served.kill(process)
    for file in served.clock("press"), served.regions / "guest-press":
        file.unlink()
    served.start_daemon()
    served.boot("press")
    exit_code = subprocess.call([PREFIX / "bin/cotime", "mark", "press", "--regions", served.regions])
    assert exit_code == 1 or application.read()["status"] != SYNCED


def test_a_marker_reaches_a_region_that_was_cut_short_with_its_date_and_no_daemon(served):
    application, idle = Application(served), Application(served)
    for process in served.daemon, served.agents["press"]:
        served.kill(process)
    os.truncate(served.regions / "guest-press", 0)
    application.read()
    cotime("mark", "press", "--regions", served.regions)
    stands_at = application.read()["time"]
    assert application.read()["time"] == stands_at < idle.read()["time"] == idle.read()["time"]


def test_a_region_that_the_agent_makes_with_no_daemon_dates_its_markers(served):
    application = Application(served)
    served.kill(served.daemon)
    shutil.rmtree(served.regions)
    wait_for(lambda: application.read()["epoch"] != application.first["epoch"], 10, "a new epoch")
    served.kill(served.agents["press"])
    cotime("mark", "press", "--regions", served.regions)
    assert application.read()["time"] == application.read()["time"], "it stands at the date"


def test_a_copy_of_a_region_does_not_inherit_its_handover(served):
    """Without the power to open another process's mappings, `mark` must own up to missing the readers."""
    region = served.regions / "guest-press"
    application = Application(served)
    region.unlink()
    application.wait_for_a_new_epoch()
    for process in served.daemon, served.agents["press"]:
        served.kill(process)
    shutil.copy(region, served.regions / "copy")
    os.rename(served.regions / "copy", region)
    powerless = need("setpriv", "--bounding-set=-sys_admin,-checkpoint_restore") if os.geteuid() == 0 else ()
    mark = [PREFIX / "bin/cotime", "mark", "press", "--regions", served.regions]
    assert subprocess.call([*powerless, *mark]) == 1


def test_an_agent_whose_region_is_lost_as_it_starts_makes_another(plant):
    plant.start_daemon()
    for name in "abcde":
        plant.start_agent(name)
        locked, deadline = f"{plant.clock(name)}.lock", time.monotonic() + 10
        while not os.path.exists(locked):  # It has mapped the region, and is about to open it for the page.
            assert time.monotonic() < deadline
        os.truncate(plant.regions / f"guest-{name}", 0)
        plant.wait_until(name, "SYNCED")


def test_a_lost_page_counts_as_a_dropout(served):
    served.clock("press").unlink()
    wait_for(lambda: served.on_host("status")["guests"][0]["dropouts_by_cause"]["lost_page"] == 1, 10,
             "the count")


REMOUNT = """
cd "$1"; B="$2/bin"
serve() { mount -t tmpfs tmpfs regions; $B/cotime provision press --regions regions > /dev/null; }
serve
$B/cotime-guest --regions "$1/regions" --name press --clock clock --state guest & agent=$!
$B/cotime-host --regions regions --state host --metrics off & daemon=$!
for try in $(seq 200); do $B/cotime now --clock clock 2>&1 | grep -qw SYNCED && break; sleep 0.05; done
kill -STOP $agent; kill -KILL $daemon; wait $daemon
exec 3< regions/guest-press
$3 regions; serve 2> /dev/null
$B/cotime mark press --regions regions > /dev/null 2>&1
od -An -tx8 -j128 -N8 /proc/self/fd/3; kill -KILL $agent
"""


@pytest.mark.parametrize("old", ["true", "umount -l"])
def test_a_marker_reaches_the_old_region_from_a_fresh_file_system(plant, old):
    (plant.folder / "regions").mkdir()
    private = need("unshare", "--user", "--map-root-user", "--mount")
    script = f"mount -t tmpfs tmpfs /dev/shm\n{REMOUNT}"
    signal_word = int(run(*private, "sh", "-c", script, "sh", plant.folder, PREFIX, old).stdout, 16)
    assert signal_word % 2**40 != 0


MOUNT_OVER = """
cd "$1"; B="$2/bin"
mount -t tmpfs tmpfs regions
$B/cotime-host --regions regions --state host --metrics off & daemon=$!
until [ -e regions/timescale ]; do sleep 0.01; done
sleep 0.3; mount -t tmpfs tmpfs regions
$B/cotime-guest --regions regions --name press --clock clock --state guest & agent=$!
for try in $(seq 100); do $B/cotime now --clock clock 2>&1 | grep -w SYNCED && break; sleep 0.05; done
kill $agent $daemon; wait
"""


def test_a_running_daemon_serves_a_file_system_that_is_mounted_over_its_folder(plant):
    (plant.folder / "regions").mkdir()
    private = need("unshare", "--user", "--map-root-user", "--mount")
    assert "SYNCED" in run(*private, "sh", "-c", MOUNT_OVER, "sh", plant.folder, PREFIX).stdout


@pytest.mark.parametrize("daemons_shift, tools_shift", [(0, -5), (0, 3600), (3600, 0), (3600, 3600)])
def test_a_time_namespace_changes_neither_a_markers_date_nor_the_status(plant, daemons_shift, tools_shift):
    def shifted(seconds):
        return need("unshare", "--user", "--map-root-user", "--time", f"--monotonic={seconds}",
                    "--kill-child")

    plant.start(*shifted(daemons_shift), PREFIX / "bin/cotime-host", "--regions", plant.regions,
                "--state", plant.folder / "host", "--metrics", "off")
    plant.boot("press", "--pauses-are-marked")
    tool = [*shifted(tools_shift), PREFIX / "bin/cotime"]
    wait_for(lambda: json.loads(run(*tool, "status", "--json", "--regions", plant.regions).stdout)
             ["guests"][0]["status"] == "SYNCED", 5, "SYNCED")
    for process in plant.processes[1:]:
        process.send_signal(signal.SIGSTOP)
    before = plant.in_guest("press", "now")["time_ns"]
    run(*tool, "mark", "press", "--regions", plant.regions)
    with open(plant.regions / "guest-press", "rb") as region:
        date = int.from_bytes(os.pread(region.fileno(), 8, 168), "little")
    assert before <= date <= plant.in_guest("press", "now")["time_ns"] < before + 4_000_000_000
