"""The daemon blames a steered reference for its own breaches, and for no other clock's."""

import os
import subprocess
import time

from known_bug import known_bug, the_bug
from rig import PREFIX, wait_for
from test_restarts import HASTE_FROM, RAMP_FROM, SLEW_FROM, STEP, Host, raw_ns


def test_a_reference_that_leaves_its_limit_slowly_raises_the_alarm(plant):
    host = Host(plant, "tai", limit_ppm=0.05)
    time.sleep(3)
    assert host.metric("reference_alarms_total") == 0
    host.upsets[RAMP_FROM] = raw_ns()
    wait_for(lambda: host.metric("reference_alarms_total"), 6, "the alarm")


@known_bug("restart-hides-a-fault-from-its-alert")
def test_the_count_of_the_references_faults_outlasts_a_restart(plant):
    host = Host(plant, "tai")
    host.upsets[STEP] = 1_000_000
    faults = wait_for(lambda: host.metric("reference_alarms_total"), 20, "the alarm")
    wait_for(lambda: plant.in_guest("press", "now")["disruptions"], 20, "the disruption")
    wait_for(lambda: plant.in_guest("press", "now").get("utc_status") == "SYNCED", 30, "UTC")
    plant.kill(plant.daemon)
    host.start()
    after = host.metric("reference_alarms_total")
    with the_bug():
        assert after >= faults


def test_a_ptp_device_that_leaves_its_limit_slowly_raises_the_alarm(plant):
    host = Host(plant, "/dev/null", limit_ppm=0.05)
    host.upsets[RAMP_FROM] = raw_ns()
    wait_for(lambda: host.metric("reference_alarms_total"), 10, "the alarm")


def test_a_reference_is_not_served_in_the_middle_of_a_slew_that_breaks_its_limit(plant):
    host = Host(plant, "tai")
    time.sleep(0.5)  # For the daemon to have proved the rate.
    host.upsets[HASTE_FROM] = began = raw_ns()
    wait_for(lambda: plant.in_guest("press", "now")["status"] != "SYNCED", 20, "the alarm")
    plant.wait_until("press", "SYNCED")
    assert 4e9 < raw_ns() - began < 10e9


def test_a_slew_of_the_system_clock_leaves_a_ptp_device_its_timescale(plant):
    host = Host(plant, "/dev/null")
    before = plant.in_guest("press", "now")
    host.upsets[SLEW_FROM] = raw_ns()
    time.sleep(4)
    after = plant.in_guest("press", "now")
    assert (after["epoch"], after["disruptions"]) == (before["epoch"], before["disruptions"])


def test_the_disks_record_of_the_timescale_follows_small_steps(plant):
    host = Host(plant, "tai")
    epoch = plant.in_guest("press", "now")["epoch"]
    for _ in range(2):
        host.upsets[STEP] += 600_000_000
        time.sleep(2)
    plant.kill(plant.daemon)
    (plant.regions / "timescale").unlink()
    host.start()
    plant.boot("lathe")
    assert plant.in_guest("lathe", "now")["epoch"] == epoch


def test_a_ptp_device_keeps_its_timescale_from_a_record_that_lacks_the_steering(plant):
    """Release 0.6.0 stored such a one."""
    host = Host(plant, "/dev/null")
    epoch = plant.in_guest("press", "now")["epoch"]
    host.upsets[SLEW_FROM] = raw_ns()
    time.sleep(4.5)
    plant.kill(plant.daemon)
    os.truncate(plant.regions / "timescale", 128)
    host.start()
    plant.boot("lathe")
    assert plant.in_guest("lathe", "now")["epoch"] == epoch


def test_the_doctor_blames_a_device_that_is_too_slow_to_read(plant):
    (plant.folder / "upsets").write_bytes(bytes(32))
    plant.on_host("provision", "press")
    plant.start_daemon("off", "--reference", "/dev/null", "--steering-limit-ppm", 1, env=os.environ | {
        "LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UPSETS": str(plant.folder / "upsets"),
        "OTHER_UTC": "0 0", "OTHER_SLOW_DEVICE": "1"})
    doctor = [PREFIX / "bin/cotime", "doctor", "--regions", plant.regions]
    wait_for(lambda: b"the device takes" in subprocess.run(doctor, capture_output=True, check=False).stdout,
             20, "the diagnosis")


def test_a_limit_that_was_raised_holds_from_the_restart(plant):
    host = Host(plant, "tai", limit_ppm=0.05)
    time.sleep(2)
    plant.kill(plant.daemon)
    host.limit_ppm = 5
    host.start()
    host.upsets[RAMP_FROM] = raw_ns()
    time.sleep(5)
    assert host.metric("reference_alarms_total") == 0


def test_a_daemon_that_starts_in_a_slew_serves_the_true_rate_soon_after_it(plant):
    host = Host(plant, "tai")
    plant.kill(plant.daemon)
    (plant.regions / "daemon.notes").unlink()
    host.upsets[HASTE_FROM] = began = raw_ns()
    host.start()
    time.sleep(4.3)
    plant.wait_until("press", "SYNCED")
    assert raw_ns() - began < 12e9
