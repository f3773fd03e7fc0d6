import json
import os
import random
import signal
import subprocess
import threading
import time

import pytest
from rig import PREFIX, cotime, run, wait_for

pytestmark = pytest.mark.usefixtures("short_holdover")


def statuses(survey):
    return {guest["name"]: guest["status"] for guest in survey["guests"]}


@pytest.fixture
def two_guests(plant):
    plant.start_daemon()
    plant.boot("lathe")
    plant.boot("press")
    return plant


def test_now_is_the_reference_within_its_bound(two_guests):
    before = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), time.time_ns()
    environment = {**os.environ, "COTIME_CLOCK": str(two_guests.clock("press"))}
    reading = json.loads(run(PREFIX / "bin/cotime", "now", "--json", env=environment).stdout)
    assert before[0] < reading["time_ns"] < time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    assert before[1] < reading["utc_ns"] < time.time_ns()
    assert reading["status"] == "SYNCED" and reading["error_ns"] <= 1000


def test_a_host_has_a_row_for_each_guest_and_a_guest_its_detail(two_guests):
    table = cotime("status", "--regions", two_guests.regions).stdout
    assert "2 of 2 guests SYNCED" in table
    rows = table.split("\n\n")[1].splitlines()[1:]
    assert [row.split()[:2] for row in rows] == [["lathe", "SYNCED"], ["press", "SYNCED"]]
    detail = two_guests.in_guest("press", "status")
    assert detail["pid"] == two_guests.agents["press"].pid
    assert {"timeout", "stalled"} < detail["discards"].keys()
    assert "discards" in cotime("status", "--clock", two_guests.clock("press")).stdout


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_a_silent_agent_is_stale_once_its_round_is_due(two_guests, how):
    two_guests.agents["press"].send_signal(how)
    os.waitid(os.P_PID, two_guests.agents["press"].pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
    two_guests.let_a_round_fall_due()
    assert statuses(two_guests.on_host("status")) == {"lathe": "SYNCED", "press": "stale"}
    assert two_guests.in_guest("press", "status")["status"] == "stale"


def test_only_the_guest_itself_can_say_that_it_is_synced_with_a_dead_agent(plant):
    def row():
        return plant.on_host("status")["guests"][0]

    plant.start_daemon()
    plant.agent_flags = []
    plant.boot("press")
    wait_for(lambda: row()["holdover_margin_ns"] > 4e9, 30, "long margin")
    plant.kill(plant.agents["press"])
    plant.kill(plant.daemon)
    plant.let_a_round_fall_due()
    seen, reading = row(), plant.in_guest("press", "now")
    assert (seen["status"], seen["synced"], reading["status"]) == ("stale", False, "SYNCED")
    assert "SYNCED (stale)" in cotime("status", "--clock", plant.clock("press")).stdout
    table = cotime("status", "--regions", plant.regions).stdout
    assert "0 of 1 guests SYNCED" in table and "at most" in table
    assert seen["holdover_margin_ns"] == 0 < row()["coasting_ns"] <= reading["holdover_margin_ns"]
    cotime("mark", "press", "--regions", plant.regions)
    assert row()["coasting_ns"] == 0 and not plant.in_guest("press", "status")["synced"]


def test_the_standing_of_the_hosts_clock_is_shown_on_both_sides(plant):
    plant.start_daemon("off", "--steering-limit-ppm", 100,
                       env={**os.environ, "LD_PRELOAD": str(PREFIX / "tests/other-host.so")})
    plant.boot("press")
    for survey in plant.on_host("status"), plant.in_guest("press", "status"), plant.in_guest("press", "now"):
        clock = survey["host_clock"]
        assert (clock["synchronized"], clock["tai_offset_s"], clock["steering_limit_ppm"]) == (True, 37, 100)
    assert "TAI offset 37 s" in cotime("now", "--clock", plant.clock("press")).stdout


def test_the_host_table_needs_no_daemon(two_guests):
    two_guests.kill(two_guests.daemon)
    two_guests.kill(two_guests.agents["press"])
    two_guests.wait_until("lathe", "HOLDOVER")
    survey = two_guests.on_host("status")
    assert survey["daemon"] == {"pid": None, "serving": False, "reference": "unknown", "shortfalls": []}
    assert statuses(survey) == {"lathe": "HOLDOVER", "press": "stale"}


def test_a_guest_that_scribbles_spoils_only_its_own_row(two_guests):
    two_guests.kill(two_guests.agents["press"])
    done = threading.Event()

    def scribble():
        with open(two_guests.regions / "guest-press", "r+b", buffering=0) as region:
            while not done.wait(0.005):
                os.pwrite(region.fileno(), random.randbytes(8192 - 128), 128)

    scribbler = threading.Thread(target=scribble)
    scribbler.start()
    try:
        survey = two_guests.on_host("status")
    finally:
        done.set()
        scribbler.join()
    assert statuses(survey) == {"lathe": "SYNCED", "press": "garbled"}
    assert survey["daemon"]["reference"] == "fine"


def test_watch_follows_a_change(two_guests):
    watch = two_guests.start(PREFIX / "bin/cotime", "status", "--regions", two_guests.regions, "--watch",
                             "--json", "--interval", "0.1", stdout=subprocess.PIPE)
    assert statuses(json.loads(watch.stdout.readline()))["press"] == "SYNCED"
    two_guests.kill(two_guests.agents["press"])
    wait_for(lambda: statuses(json.loads(watch.stdout.readline()))["press"] == "stale", 10, "stale row")


def test_a_forced_new_epoch_in_a_healthy_guest_changes_only_its_epoch(two_guests):
    before = two_guests.in_guest("press", "now")
    result = two_guests.in_guest("press", "new-epoch", "--force")
    after = two_guests.in_guest("press", "now")
    assert result == {"started": True, "epoch": after["epoch"]} and after["epoch"] != before["epoch"]
    assert after["disruptions"] == before["disruptions"] and after["time_ns"] > before["time_ns"]
    two_guests.wait_until("press", "SYNCED")


def test_new_epoch_leaves_a_guest_alone_that_needs_none(two_guests):
    before = two_guests.in_guest("press", "now")
    assert two_guests.in_guest("press", "new-epoch", expect=1) == {"started": False, "epoch": before["epoch"]}
    after = two_guests.in_guest("press", "now")
    assert after["epoch"] == before["epoch"]


def test_consent_that_is_given_while_the_daemon_is_down_stands(plant):
    plant.start_daemon("off", "--reference", "tai", "--steering-limit-ppm", 500)
    plant.start_agent("press")
    wait_for(plant.clock("press").exists, 20, "page")
    wait_for(lambda: plant.in_guest("press", "now")["status"] != "UNSYNCED", 20, "first sync")
    plant.kill(plant.daemon)
    subprocess.run([PREFIX / "bin/cotime", "mark", "press", "--regions", plant.regions], check=False)
    assert "does not answer" in cotime("new-epoch", "--clock", plant.clock("press"), expect=3).stderr
    plant.start_daemon()
    plant.wait_until("press", "SYNCED")


def test_new_epoch_without_an_agent_does_not_claim_that_consent_stands(plant):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.agents["press"])
    assert "no consent stands" in cotime("new-epoch", "--clock", plant.clock("press"), expect=2).stderr


def test_new_epoch_frees_a_guest_whose_host_is_far_behind(plant):
    """TAI is decades ahead of the raw clock, so the change of reference is like a reboot of the host."""
    plant.start_daemon("off", "--reference", "tai", "--steering-limit-ppm", 500)
    plant.start_agent("press")
    wait_for(plant.clock("press").exists, 20, "page")
    wait_for(lambda: plant.in_guest("press", "now")["status"] != "UNSYNCED", 20, "first sync")
    plant.kill(plant.daemon)
    plant.start_daemon()
    wait_for(lambda: plant.in_guest("press", "status").get("needs_new_epoch"), 20, "wait for a new epoch")
    assert "cotime new-epoch" in cotime("doctor", "--clock", plant.clock("press"), expect=1).stdout

    assert plant.in_guest("press", "new-epoch")["started"]
    plant.wait_until("press", "SYNCED")
    wait_for(lambda: any(event["cause"] == "new_epoch" for event in plant.in_guest("press", "events")), 10,
             "event")


def test_new_epoch_for_all_ends_an_outage_that_a_marker_began_and_that_is_not_logged_as_planned(plant):
    plant.start_daemon("off", "--reference", "tai", "--steering-limit-ppm", 0.1)
    for name in "lathe", "press":
        plant.boot(name)
    plant.kill(plant.daemon)
    cotime("mark", "--all", "--regions", plant.regions)
    plant.start_daemon()
    plant.boot("mill")
    cotime("provision", "spare", "--regions", plant.regions)

    def last_dropout():
        event = plant.hosts_log("press")[-1]
        return event["cause"], event["planned"], event["goes_on"]

    assert last_dropout() == ("marker", True, True)
    wait_for(lambda: last_dropout() == ("host_behind", False, True), 10, "true cause")
    guests = plant.on_host("new-epoch", "--all")["guests"]
    assert [name for name, guest in guests.items() if guest["started"]] == ["lathe", "press"]
    assert guests["press"]["epoch"] == guests["mill"]["epoch"]
    wait_for(lambda: last_dropout() == ("host_behind", False, False), 10, "end of the outage")
    plant.wait_until("lathe", "SYNCED")
    guests = plant.on_host("new-epoch", "--all", expect=1)["guests"]
    assert not any(guest["started"] for guest in guests.values())


def test_new_epoch_for_all_goes_on_past_a_ruined_region(plant):
    plant.start_daemon("off", "--reference", "tai", "--steering-limit-ppm", 0.1)
    plant.boot("press")
    plant.kill(plant.daemon)
    plant.start_daemon()
    wait_for(lambda: plant.in_guest("press", "status").get("needs_new_epoch"), 20, "wait for a new epoch")
    (plant.regions / "guest-lathe").write_text("rubbish")
    assert plant.on_host("new-epoch", "--all", expect=2)["guests"]["press"]["started"]


def test_exit_codes(tmp_path):
    (tmp_path / "text").write_text("not a clock page\n" * 100_000)
    for expect, arguments in [
        (0, ["--help"]),
        (2, []),
        (2, ["statsu"]),
        (2, ["status", "--regions", tmp_path / "missing"]),
        (2, ["status", "--regions", tmp_path, "--clock", tmp_path / "missing"]),
        (2, ["status", "--regions", tmp_path, "--watch", "--interval", "nan"]),
        (2, ["now", "--clock", tmp_path / "text"]),
        (2, ["now", "--clock", ""]),
        (2, ["mark", "--all", "--regions", tmp_path / "missing"]),
        (2, ["provision", "press", "--regions", tmp_path / "text"]),
        (2, ["events", "--state", tmp_path / "missing"]),
        (2, ["capture", tmp_path / "out", "--seconds", "-1", "--clock", tmp_path / "missing"]),
        (2, ["new-epoch", "--regions", tmp_path]),
        (2, ["new-epoch", "press", "--all", "--regions", tmp_path]),
        (3, ["now", "--clock", tmp_path / "missing"]),
        (3, ["status", "--clock", tmp_path / "missing"]),
        (2, ["new-epoch", "--all", "--force", "--regions", tmp_path]),
        (2, ["new-epoch", "--clock", tmp_path / "missing"]),
        (3, ["capture", tmp_path / "out", "--clock", tmp_path / "missing"]),
    ]:
        result = cotime(*arguments, expect=expect)
        assert bool(result.stderr) == (expect != 0)
    assert not (tmp_path / "out").exists()
