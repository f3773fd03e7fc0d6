"""The logs have each event once, or say that some are missing."""

import json
import os
import shutil
import time

from rig import PREFIX, cotime, wait_for

SHORTFALLS_IN_REGION = 2040


def listed(state, *more):
    return json.loads(cotime("events", "--state", state, "--json", *(more or ("--last", 0))).stdout)


def write_hosts_log(state, guest, incidents):
    folder = state / f"events/guest-{guest}"
    folder.mkdir(parents=True)
    lines = [{"boot": 1, "number": number, "cause": cause, "began_utc_ns": at, "logged_utc_ns": at,
              "length_ns": 1} for at, (cause, number) in enumerate(incidents)]
    (folder / "events.jsonl").write_text("\n".join(map(json.dumps, lines)))


def test_the_host_counts_what_is_missing_from_its_log(tmp_path):
    write_hosts_log(tmp_path, "press", [("found_wrong", 1), *(("marker", number) for number in range(1, 100)),
                                        ("found_wrong", 4), ("marker", 125)])
    for last in 0, 3:
        missed = [(event["cause"], event["missed"]) for event in listed(tmp_path, "--last", last)
                  if "missed" in event]
        assert missed == [("found_wrong", 2), ("marker", 25)]
    assert "after 25 that are not in the log" in cotime("events", "--state", tmp_path).stdout


def test_a_stray_folder_among_the_logs_is_passed_over(plant):
    write_hosts_log(plant.folder, "press", [("marker", 1)])
    shutil.copytree(plant.folder / "events/guest-press", plant.folder / "events/guest-press~")
    assert [event["guest"] for event in plant.on_host("events", "--state", plant.folder)] == ["press"]


def test_a_logs_text_cannot_drive_the_terminal(tmp_path):
    text = "\x1b[2J\x9b\nforged"
    event = {"logged_utc_ns": 0, "time_ns": 0, "from": text, "to": text, "cause": text, "exchanges": []}
    (tmp_path / "events.jsonl").write_text(json.dumps(event))
    line = cotime("events", "--state", tmp_path).stdout.removesuffix("\n")
    assert "forged" in line and line.isprintable()


def drop_out(plant):
    before = plant.in_guest("press", "status")["dropouts"]
    cotime("mark", "press", "--regions", plant.regions)
    wait_for(lambda: (now := plant.in_guest("press", "status"))["dropouts"] > before and now["synced"], 20,
             "recovery")


def stop(process):
    process.terminate()
    assert process.wait(20) == 0


def test_a_clean_stop_logs_all_that_has_happened(plant):
    plant.start_daemon()
    for _ in range(3):
        plant.boot("press")
        wait_for((plant.folder / "press").exists, 20, "state folder")
        drop_out(plant)
        stop(plant.agents["press"])
    assert sum("length_ns" in event for event in listed(plant.folder / "press")) >= 3


def test_each_outage_of_utc_is_logged_once_and_apart_from_the_guests(plant):
    def outages():
        return sum(event["cause"] == "utc_daemon_down" and not event["goes_on"]
                   for event in plant.hosts_log("--utc", "--last", 0))

    def serve():
        steady = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UTC": f"{noon} 0"}
        plant.start_daemon("off", "--steering-limit-ppm", 1, env=os.environ | steady)
        wait_for(plant.clock("press").exists, 20, "clock page")

    noon = 1_909_051_200 * 10**9 - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    plant.start_agent("press")
    serve()
    for count in 1, 2:
        wait_for(lambda: plant.in_guest("press", "now").get("utc_status") == "SYNCED", 20, "UTC")
        plant.kill(plant.daemon)
        serve()
        wait_for(lambda count=count: outages() == count, 20, "line for the outage")
    for _ in range(3):  # Each dies before its log's next look.
        wait_for(lambda: plant.in_guest("press", "now").get("utc_status") == "SYNCED", 20, "UTC")
        plant.kill(plant.daemon)
        wait_for(lambda: plant.in_guest("press", "now").get("utc_status") != "SYNCED", 20, "outage")
        serve()
    wait_for(lambda: outages() == 5, 20, "lines for the crashes")
    assert not any(event["cause"].startswith("utc_") for event in plant.hosts_log())


def test_the_next_agent_tells_of_events_that_the_disk_never_took(plant):
    log = plant.folder / "press/events.jsonl"
    log.mkdir(parents=True)
    plant.start_daemon()
    plant.boot("press")
    drop_out(plant)
    stop(plant.agents["press"])
    log.rmdir()
    plant.boot("press")
    wait_for(log.exists, 20, "file")
    assert wait_for(lambda: listed(plant.folder / "press"), 20, "log")[0].get("lost", 0) >= 2


def test_a_stopped_agent_leaves_no_shortfall_behind(plant):
    """An agent of 0.3.0 would carry it on for ever."""
    def word():
        return any((plant.regions / "guest-press").read_bytes()[SHORTFALLS_IN_REGION:][:8])

    (plant.folder / "press/events.jsonl").mkdir(parents=True)
    plant.start_daemon()
    plant.boot("press")
    wait_for(word, 20, "shortfall")
    stop(plant.agents["press"])
    assert not word()
