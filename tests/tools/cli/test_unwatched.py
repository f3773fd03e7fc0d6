"""`cotime events` gives no all-clear for time that nobody watched, and lists each dropout in a period."""

import json
import re
import signal
import subprocess
import time
from datetime import datetime, timezone

import pytest
from rig import PREFIX, cotime, wait_for

SECOND = 10**9
DAY = 86400 * SECOND
SIDES = pytest.mark.parametrize("side", ["host", "guest"])


def text_of(moment):
    whole = datetime.fromtimestamp(moment // SECOND, timezone.utc)
    return f"{whole:%FT%T}.{moment % SECOND:09}Z"


def ask(plant, side, since, until, *more):
    place = [plant.folder / "host", "press"] if side == "host" else [plant.folder / "press"]
    period = ["--since", text_of(since), *(["--until", text_of(until)] if until else [])]
    return subprocess.run([PREFIX / "bin/cotime", "events", "--state", *place, *period, *more],
                          capture_output=True, text=True, check=False)


def assert_names_the_gap(result, since, until):
    assert result.returncode == 3 and "No dropouts" not in result.stdout
    stretches = re.findall(r"^  (\S+)Z to (\S+)Z", result.stderr, re.M)
    assert stretches == [(text_of(since)[:23], text_of(until)[:23])]


def assert_unwatched(plant, side, since, until):
    """Returns what is listed."""
    for form in [], ["--json"]:
        result = ask(plant, side, since, until, *form)
        assert_names_the_gap(result, since, until)
    return json.loads(result.stdout)


def watched_moment(plant, side):
    """One with an all-clear. A watch begins a look after the guest is SYNCED."""
    def clear():
        now = time.time_ns()
        result = ask(plant, side, now, now, "--json")
        return result.returncode == 0 and result.stdout == "[]\n" and now

    return wait_for(clear, 60, "all-clear")


def log_of(plant, side):
    return plant.folder / ("host/events/guest-press" if side == "host" else "press") / "events.jsonl"


def drop_out(plant, side):
    """Returns a period with a dropout in it, and an all-clear at either end."""
    since = watched_moment(plant, side)
    plant.on_host("mark", "press")
    return since, watched_moment(plant, side)


@pytest.fixture
def press(plant):
    plant.start_daemon()
    plant.boot("press")
    return plant


@SIDES
def test_only_the_time_from_the_first_synced_until_now_is_called_clear(press, side):
    since = watched_moment(press, side)
    result = ask(press, side, since, None)
    assert (result.returncode, result.stdout) == (0, "No dropouts.\n" if side == "host" else "")
    assert assert_unwatched(press, side, since - 7200 * SECOND, since - 3600 * SECOND) == []
    assert assert_unwatched(press, side, since + 3600 * SECOND, since + 7200 * SECOND) == []
    for period in (since - 3600 * SECOND, since), (since, since + 3600 * SECOND):
        assert ask(press, side, *period).returncode == 3


def test_a_question_about_all_guests_or_the_running_agent_is_answered_alike(press):
    for side, place in ("host", ["--regions", press.regions]), ("guest", ["--clock", press.clock("press")]):
        cotime("events", *place, "--since", text_of(watched_moment(press, side)))
        assert "nobody watched" in cotime("events", *place, "--since", "2d", "--until", "1d", expect=3).stderr
        cotime("events", *place, "--until", "1d", expect=3)
    press.on_host("provision", "lathe")
    since = text_of(watched_moment(press, "host"))
    complaint = cotime("events", "--regions", press.regions, "--since", since, expect=3).stderr
    assert "lathe" in complaint and "press" not in complaint


def test_at_asks_about_no_future_and_no_other_day(press):
    def unwatched(at):
        complaint = cotime("events", "--regions", press.regions, "--at", at, expect=3).stderr
        return re.findall(r"^  (\S+)Z to (\S+)Z", complaint, re.M)

    moment = text_of(watched_moment(press, "host"))
    assert all(until <= moment for _, until in unwatched(moment))
    assert unwatched("2020-02-02") == [("2020-02-02T00:00:00.000", "2020-02-02T23:59:59.999")]


@SIDES
def test_a_day_or_minute_that_has_begun_is_asked_about_up_to_now(press, side):
    def events(*period, expect=0):
        place = ["--regions", press.regions] if side == "host" else ["--clock", press.clock("press")]
        return cotime("events", *place, "--since", since, *period, expect=expect)

    since = text_of(watched_moment(press, side))
    day, minute = since[:10], since[:16]
    for period in ("--at", day), ("--until", day), ("--at", minute):
        assert events(*period).stdout == ("No dropouts.\n" if side == "host" else "")
    assert "nobody watched" in events("--until", text_of(time.time_ns() + 2 * DAY)[:10], expect=3).stderr


@pytest.mark.parametrize("side, victim", [("host", "daemon"), ("host", "agent"), ("guest", "agent")])
@pytest.mark.parametrize("counts", ["kept", "lost"])
def test_the_time_without_a_watcher_is_clear_only_if_the_agents_counts_span_it(press, side, victim, counts):
    before = watched_moment(press, side)
    wait_for(lambda: press.in_guest("press", "now")["holdover_margin_ns"] > 7e9, 60, "margin")
    press.kill(press.daemon if victim == "daemon" else press.agents["press"])
    down = time.time_ns(), time.time_ns()
    if counts == "lost":
        press.kill(press.agents["press"])
        for file in *press.folder.glob("press.clock*"), press.regions / "guest-press":
            file.unlink()
    if victim == "daemon":
        press.start_daemon()
    if victim == "agent" or counts == "lost":
        press.boot("press")
    watched_moment(press, side)
    result = ask(press, side, *down, "--json")
    trouble = [event for event in json.loads(result.stdout)
               if (event["cause"], event.get("to")) != ("agent_started", "SYNCED")]
    assert (result.returncode == 0 and not trouble) == (counts == "kept"), result
    if result.returncode != 0:
        assert_names_the_gap(result, *down)
    assert ask(press, side, before, before).returncode == 0


def test_a_host_does_not_speak_for_a_guest_that_is_away(press):
    watched_moment(press, "host")
    press.kill(press.agents["press"])
    (press.regions / "guest-press").unlink()
    wait_for(lambda: "guest_stopped" in [event["cause"] for event in press.hosts_log()], 20, "stop")
    away = time.time_ns(), time.time_ns()
    press.boot("press")
    watched_moment(press, "host")
    assert_unwatched(press, "host", *away)


@SIDES
@pytest.mark.parametrize("loss", ["emptied", "restored"])
def test_a_dropout_whose_lines_are_lost_is_not_denied(press, side, loss):
    """No later line tells of them."""
    drop_out(press, side)
    backup = log_of(press, side).read_bytes()
    period = drop_out(press, side)
    assert "marker" in ask(press, side, *period).stdout
    log_of(press, side).write_bytes(backup if loss == "restored" else b"")
    result = ask(press, side, *period)
    assert result.returncode == 3 and "No dropouts" not in result.stdout
    watched_moment(press, side)


def test_a_dropout_that_covers_the_whole_period_is_listed(plant, short_holdover):
    def assert_listed():
        for side in "host", "guest":
            listed = json.loads(ask(plant, side, *inside, "--json").stdout)
            assert "daemon_silent" in [event["cause"] for event in listed]

    def lines():
        return log_of(plant, "guest").read_text() if log_of(plant, "guest").exists() else ""

    plant.start_daemon()
    plant.boot("press")
    watched_moment(plant, "host")
    plant.daemon.send_signal(signal.SIGSTOP)
    plant.wait_until("press", "HOLDOVER")
    wait_for(lambda: "daemon_silent" in lines(), 20, "line for the dropout")
    inside = time.time_ns(), time.time_ns()
    assert "daemon_silent" in ask(plant, "guest", *inside).stdout
    plant.daemon.send_signal(signal.SIGCONT)
    for side in "host", "guest":
        watched_moment(plant, side)
    assert_listed()


def test_a_log_from_before_the_record_lists_its_dropout_and_denies_nothing(plant):
    """Its lines are those of 0.5.0, which did not note when it watched."""
    def line(second, to, cause, **more):
        return json.dumps({"logged_utc_ns": second * SECOND, "time_ns": second * SECOND, "to": to,
                           "cause": cause, **more})

    log_of(plant, "guest").parent.mkdir()
    log_of(plant, "guest").write_text("\n".join([
        line(1000, "SYNCED", "bound_proved"), line(3000, "HOLDOVER", "agent_down", began_ns=2000 * SECOND),
        line(4000, "SYNCED", "bound_proved", length_ns=2000 * SECOND)]))
    dropout = ["agent_down", "bound_proved"]
    for second, causes in (1500, []), (2500, dropout), (3500, dropout), (4500, []):
        listed = assert_unwatched(plant, "guest", second * SECOND, (second + 1) * SECOND)
        assert [event["cause"] for event in listed] == causes
