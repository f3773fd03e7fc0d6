"""`status`, `doctor` and `events` on a host where something is amiss."""

import json
import os
import shutil
import signal
import subprocess
import time

from prerequisites import require_root
from rig import PREFIX, cotime, wait_for


def attempt(plant, *arguments):
    command = [PREFIX / "bin/cotime", *arguments, "--regions", plant.regions]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def write_dropout(plant):
    """One that began at 2027-01-05T03:12:07.412Z, with the link that a daemon would have left."""
    log = plant.folder / "host/events/guest-press/events.jsonl"
    log.parent.mkdir(parents=True)
    log.write_text(json.dumps({"boot": 1, "number": 1, "cause": "daemon_silent", "length_ns": 10**9,
                               "began_utc_ns": 1799118727412000000, "logged_utc_ns": 1799118729000000000}))
    (plant.regions / "events").symlink_to(plant.folder / "host/events")
    assert "2027-01-05T03:12:07.412Z" in attempt(plant, "events").stdout


def test_until_keeps_its_decimals(plant):
    write_dropout(plant)
    assert plant.on_host("events", "--until", "2027-01-05T03:12:08Z", expect=3)
    assert plant.on_host("events", "--until", "2027-01-05T03:12:07.500Z", expect=3)


def test_a_date_stands_for_its_whole_day(plant):
    write_dropout(plant)
    for day, count in ("2027-01-04", 0), ("2027-01-05", 1), ("2027-01-06", 0):
        assert len(plant.on_host("events", "--at", day, expect=3)) == count
        assert len(plant.on_host("events", "--since", day, "--until", day, expect=3)) == count


def test_events_refuses_a_folder_that_is_no_state_folder(plant):
    write_dropout(plant)
    (plant.folder / "empty").mkdir()
    for folder in plant.folder / "host/events", plant.folder, plant.folder / "empty":
        assert "has no event log" in cotime("events", "--state", folder, expect=3).stderr
    one_guests = plant.folder / "host/events/guest-press"
    assert "state folder" in cotime("events", "--state", one_guests, expect=3).stderr


def test_events_does_not_deny_dropouts_when_it_has_found_no_log(plant):
    write_dropout(plant)
    (plant.regions / "events").unlink()
    cotime("provision", "press", "--regions", plant.regions)
    result = attempt(plant, "events")
    assert (result.returncode, result.stdout, result.stderr) != (0, "No dropouts.\n", "")


def test_events_does_not_deny_dropouts_when_the_state_folder_is_away(plant):
    write_dropout(plant)
    (plant.folder / "host").rename(plant.folder / "moved")
    result = attempt(plant, "events")
    assert (result.returncode, result.stdout, result.stderr) != (0, "No dropouts.\n", "")


def test_a_link_to_itself_spoils_only_its_own_row(plant):
    cotime("provision", "press", "--regions", plant.regions)
    assert "press" in attempt(plant, "status").stdout
    (plant.regions / "guest-loop").symlink_to("guest-loop")
    assert "press" in attempt(plant, "status").stdout


def test_a_stopped_daemon_with_no_guest_is_not_ok(plant):
    plant.start_daemon()
    wait_for(lambda: attempt(plant, "doctor").returncode == 0, 20, "daemon")
    plant.daemon.send_signal(signal.SIGSTOP)
    os.waitpid(plant.daemon.pid, os.WUNTRACED)
    time.sleep(1)
    links = json.loads(attempt(plant, "doctor", "--json").stdout)["links"]
    [daemon] = (link for link in links if link["link"] == "daemon")
    assert daemon["health"] != "ok"


def test_a_reboot_while_the_daemon_is_down_is_logged(plant):
    def logged():
        return plant.hosts_log("--last", 0)

    plant.start_daemon()
    plant.boot("press")
    time.sleep(2.5)  # The daemon looks once a second.
    plant.daemon.terminate()
    plant.daemon.wait()
    plant.kill(plant.agents["press"])
    for file in (*plant.folder.glob("press.clock*"), plant.regions / "guest-press"):
        file.unlink()
    shutil.rmtree(plant.folder / "press")
    plant.start_agent("press")
    wait_for(plant.clock("press").exists, 20, "clock page")
    plant.start_daemon()
    plant.wait_until("press", "SYNCED")
    wait_for(lambda: any(event["cause"] in ("guest_rebooted", "guest_stopped") for event in logged()), 5,
             "line for the reboot")


def test_a_guest_that_is_stopped_while_the_daemon_is_dead_is_logged_from_its_last_look(plant):
    plant.start_daemon()
    plant.boot("press")
    time.sleep(4)
    plant.kill(plant.daemon)
    killed = time.time_ns()
    plant.kill(plant.agents["press"])
    (plant.regions / "guest-press").unlink()
    time.sleep(1)
    plant.start_daemon()
    [event] = wait_for(plant.hosts_log, 10, "line for the stop")
    assert event["cause"] == "guest_missing" and killed - 3e9 < event["began_utc_ns"] < killed


def test_the_doctor_names_the_only_region_if_it_is_closed_to_the_daemon(plant):
    def broken():
        links = plant.on_host("doctor", expect=1)["links"]
        return [link["link"] for link in links if link["health"] == "BROKEN"]

    require_root()
    cotime("provision", "press", "--regions", plant.regions)
    (plant.regions / "guest-press").chmod(0)
    log = plant.folder / "daemon.log"
    with log.open("w") as output:
        daemon = plant.start("setpriv", "--bounding-set=-all", "--inh-caps=-all", PREFIX / "bin/cotime-host",
                             "--regions", plant.regions, "--state", plant.folder / "host", "--metrics", "off",
                             stderr=output)
    wait_for(lambda: "guest press is not served" in log.read_text(), 20, "refusal")
    wait_for(lambda: broken() == ["region"], 20, "blame for the region")
    daemon.send_signal(signal.SIGSTOP)
    os.waitpid(daemon.pid, os.WUNTRACED)
    assert broken()[0] == "daemon"
