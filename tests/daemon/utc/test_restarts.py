"""A daemon goes on from the last one's evidence, and doubts what it has no evidence of."""

import mmap
import os
import re
import signal
import struct
import subprocess
import sys
import time

import pytest
from prerequisites import require_root
from rig import PREFIX, WITH_BINDING, run, wait_for
from test_source import host_clock, wait_for_metrics

SECOND, UNBOUNDED = 10**9, 2**63 - 1
STEP, RAMP_FROM, SLEW_FROM, HASTE_FROM = range(4)


def raw_ns():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Host:
    """Its system clock is the raw clock plus `offset`."""

    def __init__(self, plant, reference, limit_ppm=1):
        self.limit_ppm, self.log = limit_ppm, plant.folder / "log"
        self.plant, self.reference, self.address = plant, reference, plant.free_address()
        (plant.folder / "upsets").write_bytes(bytes(32))
        with (plant.folder / "upsets").open("r+b") as file:
            self.upsets = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.offset = 1_909_051_200 * SECOND - raw_ns()
        self.start()
        plant.boot("press")
        best = "HOLDOVER" if reference.startswith("/") else "SYNCED"
        wait_for(lambda: plant.in_guest("press", "now").get("utc_status") == best, 30, "UTC")

    def environment(self):
        return os.environ | {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"),
                             "OTHER_UTC": f"{self.offset} 0",
                             "OTHER_UPSETS": str(self.plant.folder / "upsets")}

    def start(self):
        self.plant.start_daemon(self.address, "--reference", self.reference,
                                "--steering-limit-ppm", self.limit_ppm, env=self.environment(),
                                stderr=self.log.open("a"))

    def leave_to_a_standby(self):
        self.plant.start_standby(env=self.environment(), stderr=self.log.open("a"))
        self.plant.wait_for_standby(1)
        self.plant.kill(self.plant.daemon)

    def metric(self, name):
        lines = wait_for_metrics(self.address, "cotime_host_clock_tai_offset_seconds 37").splitlines()
        return float(dict(line.rsplit(" ", 1) for line in lines)["cotime_host_" + name])


@pytest.mark.parametrize("step_ns, notes_lost", [(0, False), (-5_000_000, False), (200_000, False),
                                                 (200_000, True)])
def test_a_step_of_the_reference_in_an_outage_takes_the_bound_from_a_guest_with_no_agent(plant, step_ns,
                                                                                         notes_lost):
    host = Host(plant, "tai")
    time.sleep(0.5)  # For the daemon to have proved the rate.
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.kill(plant.daemon)
    host.upsets[STEP] = step_ns
    if notes_lost:
        (plant.regions / "daemon.notes").unlink(missing_ok=True)
    host.start()
    alarms = host.metric("reference_alarms_total")
    assert (plant.in_guest("press", "now")["error_ns"] == UNBOUNDED) == (step_ns != 0)
    assert alarms == (step_ns != 0 and not notes_lost)


@pytest.mark.parametrize("step_ns", [0, -5_000_000, 200_000])
def test_a_standby_watches_the_reference_and_the_next_daemon_goes_on_from_its_evidence(plant, step_ns):
    host = Host(plant, "tai")
    host.leave_to_a_standby()
    time.sleep(1)
    host.upsets[STEP] = step_ns
    if step_ns != 0:
        wait_for(lambda: plant.in_guest("press", "now")["error_ns"] == UNBOUNDED, 20, "the alarm")
        time.sleep(0.7)
        assert plant.in_guest("press", "now")["error_ns"] == UNBOUNDED
        wait_for(lambda: "[cotime-standby] [error] the reference" in host.log.read_text(), 20, "its line")
    host.start()
    assert host.metric("reference_alarms_total") == (step_ns != 0)
    wait_for(lambda: plant.in_guest("press", "now").get("utc_status") == "SYNCED", 20, "UTC")
    assert plant.in_guest("press", "now")["disruptions"] == (step_ns != 0)


def test_a_standby_counts_a_step_of_the_system_clock_once(plant):
    host = Host(plant, "raw")
    host.leave_to_a_standby()
    host.upsets[STEP] = -SECOND // 2
    wait_for(lambda: host_clock(plant)["steps"], 20, "the count")
    host.start()
    assert host.metric("clock_steps_total") == 1


@pytest.mark.parametrize("step_ns", [0, SECOND // 2])
def test_a_change_of_reference_blames_tai_only_if_that_has_stepped(plant, step_ns):
    def status():
        """The count of alarms that are no warnings, and the timescale: see protocol/records/host_status.h."""
        return struct.unpack_from("<5xB10xQ", (plant.regions / "guest-press").read_bytes(), 128)

    host = Host(plant, "tai")
    plant.kill(plant.daemon)
    findings, timescale = status()
    host.upsets[STEP] = step_ns
    host.reference = "monotonic"
    host.start()
    wait_for(lambda: status()[1] not in (0, timescale), 20, "a new timescale")
    assert status()[0] - findings == (step_ns != 0)


def test_a_marker_after_a_step_that_no_daemon_saw_puts_no_member_below_an_observer(plant):
    require_root()
    host = Host(plant, "tai")
    plant.folder.chmod(0o755)
    with subprocess.Popen([sys.executable, "-c", OBSERVE], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          env=WITH_BINDING | {"COTIME_CLOCK": str(plant.clock("press"))}) as observer:
        assert observer.stdout.readline() == b"open\n"
        plant.kill(plant.agents["press"])
        plant.kill(plant.daemon)
        host.upsets[STEP] = -4000 * SECOND
        os.write(observer.stdin.fileno(), b"\n")
        observed = int(observer.stdout.readline())
        run(PREFIX / "bin/cotime", "mark", "press", "--regions", plant.regions, env=host.environment())
        assert plant.in_guest("press", "now")["time_ns"] >= observed


def test_a_marker_with_no_daemon_excuses_no_earlier_silence(plant):
    host = Host(plant, "tai")
    plant.kill(plant.agents["press"])
    time.sleep(2)
    plant.kill(plant.daemon)
    run(PREFIX / "bin/cotime", "mark", "press", "--regions", plant.regions, env=host.environment())
    status = subprocess.run([PREFIX / "bin/cotime", "status", "--json", "--regions", plant.regions],
                            capture_output=True, check=False)
    assert b"silent_before_mark" in status.stdout


# It gives the time if that is still SYNCED, and otherwise 0.
OBSERVE = """
import cotime, os, sys
os.setuid(65534)
clock = cotime.Clock()
print("open", flush=True)
input()
now = clock.now()
print(now.time_ns if now.status == cotime.Status.SYNCED else 0, flush=True)
sys.stdin.read()
"""

TRANSLATE = """
import cotime, sys
clock = cotime.Clock()
utc = clock.to_utc(clock.now()._replace(time_ns=int(sys.argv[1]), error_ns=100))
print(utc.error_ns)
"""


def test_a_stretch_that_came_twice_has_no_bound_though_daemon_and_region_are_lost(plant):
    host = Host(plant, "tai")
    last_read = raw_ns() + host.offset + 37 * SECOND
    host.upsets[STEP] = -950_000_000
    wait_for(lambda: host.metric("reference_alarms_total"), 20, "the alarm")
    plant.kill(plant.daemon)
    (plant.regions / "guest-press").unlink()
    host.start()
    plant.boot("lathe")
    time.sleep(1)
    wait_for(lambda: plant.in_guest("lathe", "now").get("utc_status") == "SYNCED", 30, "UTC")
    environment = WITH_BINDING | {"COTIME_CLOCK": str(plant.clock("lathe"))}
    assert int(run(sys.executable, "-c", TRANSLATE, last_read, env=environment).stdout) == UNBOUNDED


@pytest.mark.parametrize("seen", [True, False])
def test_a_step_of_the_system_clock_and_its_dropout_outlast_a_restart(plant, seen):
    host = Host(plant, "raw")
    if not seen:
        plant.kill(plant.daemon)
    host.upsets[STEP] = -SECOND // 2
    if seen:
        wait_for(lambda: host_clock(plant)["steps"], 20, "the count")
        plant.kill(plant.daemon)
    host.start()
    assert host.metric("clock_steps_total") == 1
    assert host.metric("since_utc_dropout_seconds") < 60


@pytest.mark.parametrize("first, second", [("tai", "raw"), ("raw", "tai"), ("tai", "tai")])
def test_a_dropout_keeps_its_length_and_ages_when_the_reference_is_changed_or_set(plant, first, second):
    host = Host(plant, first)
    plant.kill(plant.daemon)
    host.reference = second
    host.upsets[STEP] = -3600 * SECOND * (first == second)
    host.start()
    wait_for(lambda: 0 < host.metric("since_utc_dropout_seconds") < 60, 20, "the dropout's end")
    lengths = wait_for(lambda: re.findall(r"for ([\d.]+) s: utc_daemon_down", host.log.read_text()),
                       20, "the line for it")
    assert 0 < float(lengths[0]) < 60
