"""What the host's log says of a guest that boots again, or whose agent was held."""

import json
import shutil
import signal
import time
import urllib.request
from datetime import datetime, timezone

import pytest
from logged_guests import boot_as_a_vm, ended, logged
from rig import cotime, wait_for

DROPOUTS_IN_A_REPORT = 4


def switch_off(plant):
    wait_for((plant.folder / "press").exists, 20, "state folder")
    plant.kill(plant.agents["press"])
    for file in plant.folder.glob("press.clock*"):
        file.unlink()
    shutil.rmtree(plant.folder / "press")


@pytest.fixture(autouse=True)
def daemon(plant):
    plant.address = plant.free_address()
    plant.start_daemon(plant.address)


def test_the_line_for_a_reboot_covers_the_time_without_a_clock(plant):
    plant.boot("press")
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 7e9, 60, "margin")
    switch_off(plant)
    off = time.time_ns()
    time.sleep(4)
    plant.boot("press")
    wait_for(lambda: logged(plant), 20, "line for the reboot")
    [event] = ended(plant)
    assert event["began_utc_ns"] < off + 1.5e9


def test_a_dropout_just_before_a_new_launch_is_logged(plant):
    plant.boot("press")
    time.sleep(2.5)
    plant.on_host("mark", "press")
    wait_for(lambda: plant.on_host("status")["guests"][0]["dropouts"], 20, "dropout")
    switch_off(plant)
    (plant.regions / "guest-press").unlink()
    plant.boot("press")
    time.sleep(2.5)
    assert "marker" in [event["cause"] for event in logged(plant)]


def test_a_log_that_guests_share_says_that_nothing_was_lost(plant):
    def lines():
        return json.loads(cotime("events", "--state", plant.folder / "press", "--last", 0, "--json").stdout)

    def markers():
        return sum(event["cause"] == "marker" for event in lines())

    (plant.folder / "press").mkdir()
    (plant.folder / "lathe").symlink_to("press")
    plant.boot("press")
    plant.boot("lathe")
    wait_for((plant.folder / "press/events.jsonl").exists, 20, "log")
    for name in "press", "lathe", "press":
        before = markers()
        plant.wait_until(name, "SYNCED")
        plant.on_host("mark", name)
        wait_for(lambda before=before: markers() > before, 20, "line for the marker")
    assert not any("lost" in event for event in lines())


def test_a_reboot_that_an_earlier_release_logged_is_not_logged_again(plant):
    """Such a daemon leaves the file `last-seen` as it found it."""
    plant.boot("press")
    roll = plant.regions / "last-seen"
    wait_for(lambda: roll.exists() and "press" in roll.read_text(), 20, "roll call")
    shutil.copy2(roll, plant.folder / "roll")
    switch_off(plant)
    plant.boot("press")
    wait_for(lambda: logged(plant), 20, "line for the reboot")
    ended(plant)
    plant.daemon.terminate()
    plant.daemon.wait()
    assert len(logged(plant)) == 1
    shutil.copy2(plant.folder / "roll", roll)
    plant.start_daemon()
    time.sleep(3)
    assert len(logged(plant)) == 1


def test_a_dropout_that_began_before_the_marker_is_not_planned(plant):
    plant.boot("press", "--max-unchecked-s", 1)
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.wait_until_readers_hold_over("press")
    time.sleep(3.5)
    assert not logged(plant)[-1]["planned"]
    plant.on_host("mark", "press")
    plant.agents["press"].send_signal(signal.SIGCONT)
    event = ended(plant)[-1]
    assert event["cause"] == "agent_held_up" and not event["planned"]


def test_a_pause_that_is_marked_at_its_start_and_at_its_end_is_planned(plant):
    plant.boot("press", "--max-unchecked-s", 5)
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 3e9, 60, "margin")
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.on_host("mark", "press")
    time.sleep(5.5)
    plant.on_host("mark", "press")
    plant.agents["press"].send_signal(signal.SIGCONT)
    assert ended(plant)[-1]["cause"] == "marker"


def test_the_counts_outlast_a_page_that_is_lost_with_no_agent(plant):
    plant.boot("press")
    plant.on_host("mark", "press")
    ended(plant)
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 3e9, 60, "margin")
    plant.kill(plant.agents["press"])
    plant.clock("press").unlink()
    plant.boot("press")
    time.sleep(2)
    first, second = ended(plant)
    assert first["boot"] == second["boot"] and second["cause"] in ("lost_page", "agent_down")
    assert plant.on_host("status")["guests"][0]["dropouts"] == 2


def test_a_region_that_is_deleted_under_a_running_guest_is_no_shutdown(plant):
    boot_as_a_vm(plant)
    (plant.regions / "guest-press").unlink()
    wait_for(lambda: [event["cause"] for event in logged(plant) if event["goes_on"]] == ["region_deleted"],
             20, "line for the region")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{plant.address}/metrics", timeout=10) as reply:
        metrics = reply.read().decode()
    assert 'cotime_guest_status{guest="press"} 1' in metrics
    assert 'cotime_guest_since_dropout_seconds{guest="press",cause="lost_page"}' in metrics


@pytest.mark.parametrize("daemon_is", ["running", "down"])
def test_a_region_that_the_daemon_refuses_is_no_shutdown(plant, daemon_is):
    def has_series():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{plant.address}/metrics", timeout=10) as reply:
            return 'cotime_guest_status{guest="press"} -3' in reply.read().decode()

    boot_as_a_vm(plant)
    plant.agents["press"].send_signal(signal.SIGSTOP)
    if daemon_is == "down":
        plant.kill(plant.daemon)
    region = plant.regions / "guest-press"
    region.write_bytes(b"")
    if daemon_is == "down":
        plant.start_daemon(plant.address)
    assert [event["cause"] for event in wait_for(lambda: logged(plant), 20, "line")] == ["region_deleted"]
    plant.kill(plant.agents["press"])
    time.sleep(1)
    assert has_series()  # By the entry alone.
    region.unlink()
    wait_for(lambda: not has_series(), 20, "end of the series")


@pytest.mark.parametrize("side", ["host", "press"])
def test_a_period_whose_lines_are_missing_is_not_called_quiet(plant, side):
    """A restore has taken them. Rotation leaves the same gap, at the log's start."""
    def listed(*period, expect=3):
        result = cotime("events", "--state", plant.folder / side, "--json", *period, expect=expect)
        return json.loads(result.stdout)

    def moment():
        time.sleep(0.5)
        now = datetime.now(timezone.utc)
        time.sleep(0.5)  # A dropout is dated at the round before its marker.
        return now.strftime("%FT%T.%fZ")

    def ends():
        return sum(event.get("length_ns") is not None for event in listed("--last", 0, expect=0))

    def drop_out():
        before = ends()
        plant.on_host("mark", "press")
        wait_for(lambda: ends() > before, 20, "line for its end")

    plant.boot("press")
    log = plant.folder / ("host/events/guest-press" if side == "host" else "press") / "events.jsonl"
    wait_for((plant.folder / "press/events.jsonl").exists, 20, "log")
    plant.wait_for_logs()
    drop_out()
    since = moment()
    backup = log.read_bytes()
    drop_out()
    until = moment()
    if side == "host":  # The daemon logs again what the guest's report still has.
        log.write_bytes(backup)
        wait_for(lambda: ends() == 2, 20, "line that is told again")
        [told] = listed("--since", since, "--until", until, expect=0)
        assert told["number"] == 2 and "missed" not in told
        for _ in range(DROPOUTS_IN_A_REPORT):
            drop_out()
    log.write_bytes(backup)
    wait_for(lambda: side != "host" or ends() == 1 + DROPOUTS_IN_A_REPORT, 20, "lines that are told again")
    drop_out()
    [teller] = listed("--since", since, "--until", until)
    assert teller["missed" if side == "host" else "lost"] > 0
    assert listed("--until", "1d") == []
    log.write_bytes(log.read_bytes()[len(backup):])
    assert len(listed("--until", "1d")) == 1


def test_a_region_that_is_deleted_while_the_daemon_is_down_is_no_shutdown(plant):
    boot_as_a_vm(plant)
    plant.kill(plant.daemon)
    (plant.regions / "guest-press").unlink()
    plant.start_daemon()
    wait_for(lambda: states(logged(plant))[-1:] == [("guest_missing", True)], 20, "line for the region")
    assert not logged(plant)[-1]["planned"]


def test_logs_that_have_gone_are_not_taken_for_no_dropouts(plant):
    plant.wait_for_logs()
    assert logged(plant) == []
    plant.kill(plant.daemon)
    shutil.rmtree(plant.folder / "host")
    refusal = cotime("events", "--regions", plant.regions, expect=3)
    assert refusal.stdout == "" and "may be missing" in refusal.stderr


def test_a_page_that_is_lost_while_no_agent_runs_is_no_reboot(plant):
    plant.boot("press")
    roll = plant.regions / "last-seen"
    wait_for(lambda: roll.exists() and "press" in roll.read_text(), 20, "roll call")
    plant.kill(plant.agents["press"])
    plant.clock("press").unlink()
    plant.boot("press")
    time.sleep(2.5)  # The daemon looks once a second.
    events = ended(plant)
    assert "guest_rebooted" not in [event["cause"] for event in events]


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_the_next_daemon_logs_what_the_disk_never_took(plant, end):
    """The guest has gone by then, so no report and no later number tells of its dropout."""
    def end_daemon():
        plant.daemon.send_signal(end)
        plant.daemon.wait()

    log = plant.folder / "host/events/guest-press/events.jsonl"
    log.mkdir(parents=True)
    plant.boot("press")
    roll = plant.regions / "last-seen"
    wait_for(lambda: roll.exists() and "press" in roll.read_text(), 20, "roll call")
    before = roll.read_text()
    plant.on_host("mark", "press")
    wait_for(lambda: "press" in (now := roll.read_text()) and now != before, 20, "recovery")
    switch_off(plant)
    (plant.regions / "guest-press").unlink()
    wait_for(lambda: roll.read_text() == "{}", 20, "stop")
    end_daemon()
    log.rmdir()
    plant.start_daemon()
    causes = wait_for(lambda: [event["cause"] for event in logged(plant)], 20, "log")
    assert causes.count("marker") == 1 and causes[-1] == "guest_stopped"

    lines = log.read_text()
    end_daemon()
    plant.start_daemon()
    time.sleep(2)
    assert log.read_text() == lines


def test_an_old_backlog_reopens_no_dropout(plant):
    """A daemon that cannot write the file `unlogged` leaves it as it found it."""
    plant.wait_for_logs()
    plant.kill(plant.daemon)
    log = plant.folder / "host/events/guest-press/events.jsonl"
    log.parent.mkdir(parents=True, exist_ok=True)
    now = time.time_ns()
    line = {"boot": 1, "cause": "marker", "began_utc_ns": now - 10**9, "length_ns": 10**6,
            "logged_utc_ns": now}
    log.write_text("".join("\n" + json.dumps({**line, "number": number}) for number in range(1, 21)))
    backlog = plant.regions / "unlogged"
    fact = {"kind": 0, "logged_utc_ns": 0, "incident": {**line, "number": 1, "length_ns": None}}
    backlog.write_text(json.dumps({"press": [fact]}))
    backlog.chmod(0o600)
    plant.start_daemon()
    wait_for(lambda: backlog.read_text() == "{}", 20, "end of the backlog")
    [first] = [event for event in logged(plant) if (event["boot"], event["number"]) == (1, 1)]
    assert first["length_ns"] == line["length_ns"]


def states(events):
    return [(event["cause"], event["goes_on"]) for event in events]


def on_disk(plant):
    plant.wait_for_logs()
    return json.loads(cotime("events", "--state", plant.folder / "host", "--json").stdout)


def fall_silent(plant):
    plant.boot("press", "--max-unchecked-s", 1)
    switch_off(plant)
    wait_for(lambda: states(on_disk(plant))[-1:] == [("agent_silent", True)], 20, "line for the agent")


def has_stopped(plant, cause="guest_stopped"):
    wait_for(lambda: states(on_disk(plant))[-2:] == [("agent_silent", False), (cause, True)], 20,
             "line for the stop")
    return logged(plant)[-2:]


def test_a_dropout_ends_when_its_guest_leaves(plant):
    fall_silent(plant)
    before = time.time_ns()
    (plant.regions / "guest-press").unlink()
    silent, stop = has_stopped(plant)
    assert before < silent["began_utc_ns"] + silent["length_ns"] == stop["began_utc_ns"] < time.time_ns()
    plant.kill(plant.daemon)
    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: states(on_disk(plant))[-1] == ("guest_stopped", False), 20, "end of the stop")
    assert logged(plant)[-2] == silent


def test_a_dropout_does_not_go_on_if_its_guest_leaves_while_the_daemon_is_down(plant):
    fall_silent(plant)
    plant.kill(plant.daemon)
    (plant.regions / "guest-press").unlink()
    (plant.regions / "last-seen").unlink(missing_ok=True)  # As at a reboot of the host.
    assert states(logged(plant))[-1] == ("agent_silent", False)
    meanwhile = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))
    time.sleep(1)
    plant.start_daemon()
    silent, _ = has_stopped(plant, "guest_missing")
    assert silent["length_ns"] is None and silent in plant.on_host("events", "--since", meanwhile, expect=3)


def test_a_stop_that_the_disk_has_yet_to_take_ends_when_the_guest_is_back(plant):
    log = plant.folder / "host/events/guest-press/events.jsonl"
    log.mkdir(parents=True)
    plant.boot("press")
    roll = plant.regions / "last-seen"
    wait_for(lambda: roll.exists() and "press" in roll.read_text(), 20, "roll call")
    switch_off(plant)
    (plant.regions / "guest-press").unlink()
    wait_for(lambda: roll.read_text() == "{}", 20, "stop")
    plant.boot("press")
    wait_for(lambda: "press" in roll.read_text(), 20, "return")
    log.rmdir()
    wait_for(lambda: states(on_disk(plant))[-1:] == [("guest_stopped", False)], 20, "end of the stop")
