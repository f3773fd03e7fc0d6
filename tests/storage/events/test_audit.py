"""`cotime audit` on real programs, and on what earlier releases stored."""

import json
import os
import shutil
import subprocess
import sys
import time

import pytest
from auditing import EXIT_CODES, SECOND, audit, good_moment, story, text_of
from counter_file import CounterFile
from plant import Plant
from rig import PREFIX, SOURCE, WITH_BINDING, cotime, run, wait_for


def places_of(plant):
    plant.wait_for_logs()
    wait_for((plant.folder / "press/events.jsonl").exists, 20, "log")
    return [("--regions", plant.regions), ("--state", plant.folder / "host", "press"),
            ("--clock", plant.clock("press")), ("--state", plant.folder / "press")]


def second_host(plant):
    """It runs the same guests, with the same clock pages and state folders."""
    other = Plant(plant.folder, plant.regions / "other")
    other.processes, other.agents, other.agent_flags = plant.processes, plant.agents, plant.agent_flags
    return other


@pytest.fixture
def press(plant):
    plant.start_daemon()
    plant.boot("press")
    return plant


def test_a_visitor_changes_nothing_of_a_hosts_past(press):
    def ask():
        place = "--state", press.folder / "other", "--since", text_of(since), "--until", text_of(until)
        return [cotime(command, *place).stdout for command in ("audit", "events")]

    other = second_host(press)
    other.start_daemon(state=press.folder / "other")
    other.boot("lathe")
    other.wait_for_logs()
    since = good_moment(("--regions", other.regions))
    for _ in range(6):  # More than a report dates.
        press.on_host("mark", "press")
        press.let_a_round_fall_due()
        press.wait_until("press", "SYNCED")
    until = time.time_ns()
    time.sleep(3)  # The host is unknown around a guest's coming.
    good_moment(("lathe", "--state", press.folder / "other"))
    before = ask()
    press.kill(press.agents["press"])
    shutil.copy(press.regions / "guest-press", other.regions / "draft").rename(other.regions / "guest-press")
    other.boot("press")
    good_moment(("press", "--regions", other.regions))
    wait_for((press.folder / "other/events/guest-press/watched").exists, 20, "record")
    assert ask() == before


def test_the_host_and_the_guest_say_good_bad_and_unknown_alike(press):
    places = places_of(press)
    before = good_moment(*places)
    press.on_host("mark", "press")
    after = good_moment(*places)
    for place in places:
        told = story(before, after, *place)
        if told[1:2] == [("unknown", "unconfirmed")]:  # The last round had no quick exchange.
            del told[1]
        assert told == [("good", None), ("bad", "marker"), ("good", None)]
        assert story(before - 7200 * SECOND, before - 3600 * SECOND, *place) == [("unknown", "no_record")]
        assert story(after + 3600 * SECOND, after + 7200 * SECOND, *place) == [("unknown", "future")]
        assert audit(after, after + 3600 * SECOND, *place)["verdict"] == "unknown"
        text = cotime("audit", *place, "--since", "1h", "--until", text_of(after), expect=1).stdout
        assert "marker: the hypervisor marked" in text and text.splitlines()[-1].startswith("bad: ")


def test_a_host_is_good_only_if_each_of_its_guests_is(press):
    since = text_of(good_moment(places_of(press)[1]))  # On record, not only in the tool's own look.
    assert press.on_host("audit", "--since", since)["verdict"] == "good"
    assert "Guest press" in cotime("audit", "--regions", press.regions, "--since", since).stdout
    press.on_host("provision", "lathe")
    guests = press.on_host("audit", "--since", since, expect=3)["guests"]
    assert {guest["guest"]: guest["verdict"] for guest in guests} == {"lathe": "unknown", "press": "good"}
    assert "lathe  unknown" in cotime("audit", "--regions", press.regions, "--since", since, expect=3).stdout
    assert press.on_host("audit", "mill", "--since", since, expect=3)["verdict"] == "unknown"


def test_a_dropout_that_goes_on_is_bad(plant, short_holdover):
    def is_bad(place):
        now = time.time_ns()
        return audit(now, now, *place)["verdict"] == "bad"

    plant.start_daemon()
    plant.boot("press")
    regions, hosts_state, *in_guest = places = places_of(plant)
    good_moment(*places)
    plant.kill(plant.daemon)
    plant.wait_until_readers_hold_over("press")
    for place in regions, *in_guest:
        wait_for(lambda place=place: is_bad(place), 30, "bad moment")
    now = time.time_ns()
    assert audit(now, now, *hosts_state)["verdict"] == "unknown"


def test_a_guests_record_is_read_though_its_log_is_gone(press):
    place = places_of(press)[-1]
    moment = good_moment(place)
    press.kill(press.agents["press"])
    (press.folder / "press/events.jsonl").unlink()
    assert story(moment, moment, *place) == [("good", None)]


def test_a_leap_does_not_stretch_the_time_that_was_found_wrong(plant):
    plant.start_daemon()
    plant.boot("bystander")
    counter = CounterFile(plant.folder / "counter", plant.clock("bystander"))
    plant.boot("press", *counter.flags, "--oscillator", "shared")
    places = places_of(plant)[1:]
    before = good_moment(*places)
    good_moment(*places)  # A later exchange, so that the wrong stretch does not reach back to the first.
    counter.jump(3600 * SECOND)
    wait_for(lambda: "host_behind" in cotime("events", "--clock", plant.clock("press")).stdout, 20, "leap")
    wrong = time.time_ns()
    cotime("new-epoch", "--clock", plant.clock("press"))
    after = good_moment(*places)
    assert story(before, before, *places[-1]) == [("good", None)]
    for place in places:
        assert audit(wrong, wrong, *place)["verdict"] == "bad"
        assert ("bad", "found_wrong") in story(before, after, *place)


def test_a_guest_is_followed_from_one_host_to_another(press):
    first, second = ("--state", press.folder / "host"), ("--state", press.folder / "other")
    other = second_host(press)
    other.start_daemon(state=second[1])
    press.wait_for_logs()
    other.wait_for_logs()
    before = good_moment(first)
    press.kill(press.agents["press"])
    (press.regions / "guest-press").unlink()
    between = time.time_ns()
    other.boot("press")
    after = good_moment(second)

    both = "press", *first, *second
    assert audit(after, after, "press", *first)["verdict"] != "good"
    assert audit(before, before, "press", *second)["verdict"] != "good"
    whole = story(before, after, *both)
    assert whole[0] == whole[-1] == ("good", None)
    assert audit(between, between, *both)["verdict"] != "good"


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0"])
@pytest.mark.parametrize("machine", ["host", "guest"])
def test_an_earlier_releases_log_gives_its_dropouts_and_nothing_good(release, machine, tmp_path):
    stored = SOURCE / f"tests/packaging/fixtures/stored-by-{release}" / machine
    told = story(0, 4 * 10**18, "--state", shutil.copytree(stored, tmp_path / machine))
    assert ("bad", "marker") in told and ("good", None) not in told
    assert told[0][0] == told[-1][0] == "unknown"


@pytest.mark.parametrize("machine, causes", [
    ("host", ["marker", "agent_silent"]),
    ("guest", ["agent_started", "clock_set", "bound_proved", "marker", "bound_proved"])])
def test_what_the_last_release_stored_keeps_its_lines_and_its_verdicts(machine, causes):
    """`verdicts.json` has the answers of that release's own tool."""
    stored = SOURCE / "tests/packaging/fixtures/stored-by-0.6.0"
    place = "--state", stored / machine
    assert [event["cause"] for event in json.loads(cotime("events", *place, "--json").stdout)] == causes
    stretches = json.loads((stored / "verdicts.json").read_text())[machine]
    assert {stretch["verdict"] for stretch in stretches} == {"good", "bad"}
    for stretch in stretches:
        period = ["--since", text_of(stretch["since_utc_ns"]), "--until", text_of(stretch["until_utc_ns"])]
        later = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UTC": f"{2 * 10**18} 0"}
        run(PREFIX / "bin/cotime", "audit", *place, *period, expect=EXIT_CODES[stretch["verdict"]],
            env=os.environ | later)


def test_a_question_that_makes_no_sense_is_refused(tmp_path):
    (tmp_path / "events").mkdir()
    for words in ([], ["--since", "soon"], ["--since", "1h", "--until", "2h"],
                  ["--since", "1h", "--state", tmp_path / "missing"],
                  ["--since", "1h", "--state", tmp_path, "--regions", tmp_path]):
        assert cotime("audit", "--state", tmp_path, *words, expect=2).stdout == ""
    assert "no_record" in cotime("audit", "--state", tmp_path, "--since", "1h", expect=3).stdout


def test_a_guest_whose_agent_is_dead_is_listed_until_it_is_seen_to_leave(press):
    def verdicts():
        since = text_of(good_moment((*state, "lathe")))
        result = subprocess.run([PREFIX / "bin/cotime", "audit", *state, "--since", since, "--until", since,
                                 "--json"], stdout=subprocess.PIPE, check=False)
        return {guest["guest"]: guest["verdict"] for guest in json.loads(result.stdout)["guests"]}

    state = "--state", press.folder / "host"
    press.boot("lathe")
    wait_for(lambda: press.in_guest("press", "now")["holdover_margin_ns"] > 7 * SECOND, 60, "margin")
    good_moment(places_of(press)[1])
    press.kill(press.agents["press"])
    assert verdicts()["press"] != "good"
    (press.regions / "guest-press").unlink()
    wait_for(lambda: verdicts() == {"lathe": "good"}, 60, "departure")


@pytest.mark.parametrize("lost", ["page", "ceiling", "region", "page with no agent", "both with no agent"])
def test_the_reading_in_which_an_idle_application_follows_a_lost_page_is_not_called_good(press, lost):
    def cause_now():
        now = time.time_ns()
        return story(now, now, *host)[0][1]

    program = """
import cotime, sys, time
clock = cotime.Clock(sys.argv[1])
while True:
    print(time.time_ns(), int(clock.now().status is cotime.Status.SYNCED), flush=True)
    input()
"""
    host = places_of(press)[0]
    page, ceiling = press.clock("press"), press.folder / "press.clock.ceiling"
    application = press.start(sys.executable, "-c", program, page, env=WITH_BINDING,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert application.stdout.readline()
    if "no agent" in lost:
        press.kill(press.agents["press"])
    for file in {"page": [page], "ceiling": [ceiling], "region": [press.regions / "guest-press"],
                 "both": [page, ceiling]}[lost.split()[0]]:
        file.unlink()
    if "no agent" in lost:
        press.start_agent("press")
    wait_for(lambda: cause_now() == "old_page", 60, "new page")
    press.kill(press.agents["press"])
    press.start_agent("press")
    wait_for(lambda: cause_now() == "old_page", 60, "next agent")

    application.stdin.write(b"\n")
    moment, synced = map(int, application.stdout.readline().split())
    if "both" in lost:  # Only the operator can tell that nobody has them.
        press.kill(press.agents["press"])
        [stand_in] = press.folder.glob("press.clock.old-*")
        stand_in.unlink()
        press.start_agent("press")
    good_moment(host)
    assert not synced and audit(moment, moment, *host)["verdict"] != "good"
    assert not list(press.folder.glob("press.clock.old-*"))


def test_a_jump_that_a_marker_hides_from_the_next_exchange_is_not_called_good(plant):
    plant.start_daemon()
    plant.boot("bystander")
    counter = CounterFile(plant.folder / "counter", plant.clock("bystander"))
    plant.boot("press", *counter.flags, "--oscillator", "shared")
    places = places_of(plant)[1:]
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 7 * SECOND, 60, "margin")
    good_moment(*places)
    plant.kill(plant.daemon)
    counter.jump(20_000)
    wrong = time.time_ns()
    # An agent that is held up is stale, and gives no such figure.
    wait_for(lambda: plant.in_guest("press", "status").get("since_last_sample_ns", 0) > SECOND, 20, "outage")
    plant.on_host("mark", "press")
    plant.start_daemon()
    good_moment(*places)
    for place in places:
        assert audit(wrong, wrong, *place)["verdict"] != "good"
