"""A daemon goes on from the last one's evidence, and doubts what it has no evidence of."""

import mmap
import os
import signal
import sys
import time

import pytest
from rig import PREFIX, WITH_BINDING, run, wait_for
from test_source import host_clock, wait_for_metrics

SECOND, UNBOUNDED = 10**9, 2**63 - 1


def raw_ns():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Host:
    """Its system clock is the raw clock plus `offset`."""

    def __init__(self, plant, reference):
        self.plant, self.reference, self.address = plant, reference, plant.free_address()
        (plant.folder / "steps").write_bytes(bytes(8))
        with (plant.folder / "steps").open("r+b") as file:
            self.steps = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")
        self.offset = 1_909_051_200 * SECOND - raw_ns()
        self.start()
        plant.boot("press")
        wait_for(lambda: plant.in_guest("press", "now").get("utc_status") == "SYNCED", 30, "UTC")

    def start(self):
        clocks = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UTC": f"{self.offset} 0",
                  "OTHER_STEPS": str(self.plant.folder / "steps")}
        self.plant.start_daemon(self.address, "--reference", self.reference, "--steering-limit-ppm", 1,
                                env=os.environ | clocks)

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
    host.steps[0] = step_ns
    if notes_lost:
        (plant.regions / "daemon.notes").unlink(missing_ok=True)
    host.start()
    alarms = host.metric("reference_alarms_total")
    assert (plant.in_guest("press", "now")["error_ns"] == UNBOUNDED) == (step_ns != 0)
    assert alarms == (step_ns != 0 and not notes_lost)


TRANSLATE = """
import cotime, sys
clock = cotime.Clock()
utc = clock.to_utc(clock.now()._replace(time_ns=int(sys.argv[1]), error_ns=100))
print(utc.error_ns)
"""


def test_a_stretch_that_came_twice_has_no_bound_though_daemon_and_region_are_lost(plant):
    host = Host(plant, "tai")
    last_read = raw_ns() + host.offset + 37 * SECOND
    host.steps[0] = -950_000_000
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
    host.steps[0] = -SECOND // 2
    if seen:
        wait_for(lambda: host_clock(plant)["steps"], 20, "the count")
        plant.kill(plant.daemon)
    host.start()
    assert host.metric("clock_steps_total") == 1
    assert host.metric("since_utc_dropout_seconds") < 60
