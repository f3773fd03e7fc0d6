"""Faults planted on each side of the edge of what the check excuses. The records are made up."""

import json

import pytest

import verdict
from test_audit import FIELDS, HOLDOVER, NOW, OPENED, PREFIX, SYNCED, UNBOUNDED, write_records

START_NS = 10**12
MS = 10**6
UNSET = {"status": 0, "error": UNBOUNDED, "epoch": 0}


def reading(second, offset=0, **fields):
    usual = {**dict.fromkeys(FIELDS, 0), "kind": NOW, "status": SYNCED, "error": 500, "epoch": 7}
    return {**usual, "before": START_NS + round(second * 1e9), "offset": offset, **fields}


def unbounded(second, offset=0, **fields):
    return reading(second, offset, status=HOLDOVER, error=UNBOUNDED, **fields)


def unset(second):
    return reading(second, -reading(second)["before"], **UNSET)


def opening(second):
    return reading(second, kind=OPENED)


def event(kind, at, until=None, **keys):
    return {"kind": kind, "at": at, "until": until or at, **keys}


@pytest.fixture
def judge(tmp_path):
    def judge(events=(), threads=None, files=None, **scenario):
        home = tmp_path / "guest-0"
        home.mkdir()
        for thread, records in (threads or {}).items():
            write_records(home / f"1-{thread}.rec", records)
        for name, text in {"confined": "sandboxed\n", **(files or {})}.items():
            (home / name).write_text(text)
        faults = {"seconds": 60, "guests": 1, "start_ns": START_NS, "event": list(events), **scenario}
        (tmp_path / "faults.json").write_text(json.dumps(faults))
        result = verdict.judge(PREFIX / "tests/audit-inspector", tmp_path)
        return {breach["promise"] for breach in result["breaches"]}, result["excused"]

    return judge


def below_another_thread(second):
    return reading(second, floor=reading(second)["before"] + 2 * MS)


def new_region(at=5.1, marked=(0,)):
    return [event("delete", 5, what="region"), event("pause", at, 5.5, marked=marked)]


LOST_PAGE = [event("kill", 4, 5.5, process="agent"), event("delete", 5, what="page")]
DOUBT = [unbounded(5.55)]


@pytest.mark.parametrize("events, limit", [
    (new_region(), "limit_new_region"), (LOST_PAGE, "limit_lost_page"),
])
def test_a_stated_limit_is_listed_with_its_size(judge, events, limit):
    broken, excused = judge(events, {"first": [below_another_thread(5.6)], "sandboxed-a": DOUBT})
    assert "never_backwards" not in broken
    assert [(episode["limit"], episode["back_ns"]) for episode in excused] == [(limit, 2 * MS)]


@pytest.mark.parametrize("events, others, files", [
    (new_region(marked=[]), {"sandboxed-a": DOUBT}, {}),
    (new_region(marked=[1]), {"sandboxed-a": DOUBT}, {}),
    (new_region(at=5.26), {"sandboxed-a": DOUBT}, {}),
    (new_region(), {"watcher": DOUBT, "sandboxed-a": [reading(5.55)]}, {}),
    (new_region(), {"sandboxed-a": [unbounded(5.05), reading(5.55), unbounded(5.7)]}, {}),
    (new_region(), {"sandboxed-a": DOUBT}, {"confined": ""}),
])
def test_a_new_region_excuses_nothing_without_a_marker_and_a_reader_in_doubt(judge, events, others, files):
    assert "never_backwards" in judge(events, {"first": [below_another_thread(5.6)], **others}, files)[0]


@pytest.mark.parametrize("events", [new_region(), LOST_PAGE])
@pytest.mark.parametrize("records, promises", [
    ([unbounded(5.6, 2 * MS), unbounded(5.601)], {"handle_order"}),
    ([unbounded(5.6, 2 * MS), opening(5.6005), unbounded(5.601)], set()),
    ([reading(5.6), reading(5.601, epoch=8)], {"fields"}),
    ([reading(5.6, disruptions=1), reading(5.601)], {"fields"}),
])
def test_no_limit_excuses_a_handle_that_contradicts_itself(judge, events, records, promises):
    assert judge(events, {"first": records, "sandboxed-a": DOUBT})[0] - {"recovery_3s"} == promises


@pytest.mark.parametrize("events, between, promises", [
    (LOST_PAGE, [opening(5.6)], set()),
    (LOST_PAGE, [], {"fields"}),
    (new_region(), [opening(5.6)], {"stays_set"}),
])
def test_only_a_new_handle_on_a_new_page_may_be_unset(judge, events, between, promises):
    threads = {"first": [reading(5.59), *between, unset(5.61)], "sandboxed-a": DOUBT}
    assert judge(events, threads)[0] - {"recovery_3s"} == promises


@pytest.mark.parametrize("what, launched, ended, caught", [
    ("region", 4.5, 5.3, False),
    ("page", 4.5, 5.3, True),
    ("page", 0, 5.3, True),
    ("region", 3.9, 5.3, True),
    ("region", 5.01, 5.3, True),
    ("region", 4.5, 4.99, True),
    ("region", 4.5, 6.3, True),
])
def test_an_agent_may_refuse_only_if_it_lost_its_region_as_it_started(judge, what, launched, ended, caught):
    events = [event("pause", 4.8, 5.2), event("delete", 5, what=what)]
    assert ("no_crash" in judge(events, refusals=[(launched, ended, 2, 0)])[0]) == caught


@pytest.mark.parametrize("launched, caught", [(5.4, False), (0, True)])
def test_full_memory_does_not_excuse_the_end_of_a_running_agent(judge, launched, caught):
    events = [event("full", 4, 8, what="memory"), event("delete", 5, what="page")]
    assert ("no_crash" in judge(events, refusals=[(launched, 5.5, 2, 0)])[0]) == caught


@pytest.mark.parametrize("planted", [
    {},
    {"crashes": [(5, "the agent ended with -11")]},
    {"refusals": [(0, 5, 2, None)]},
    {"files": {"crashes": f"{START_NS + 10**9}\n"}},
    {"files": {"calibration": f"save {START_NS + 10**9} {START_NS + 10**9} -6 aborted\n"}},
])
def test_a_crash_is_caught(judge, planted):
    assert ("no_crash" in judge(**planted)[0]) == bool(planted)


@pytest.mark.parametrize("pageless, caught", [([0], False), ([1], True)])
def test_a_reboot_in_a_pause_needs_memory_only_until_it_has_its_page(judge, pageless, caught):
    events = [event("pause", 4, 6), event("kill", 4.5, 4.6, process="guest")]
    events += [event("full", 6.1, 12, what="memory", pageless=pageless)]
    synced = [reading(step / 10) for step in range(600) if not 45 <= step < 120]
    broken, _ = judge(events, dict.fromkeys(verdict.READERS, synced), refusals=[(6.5, 6.6, 2, 0)])
    assert broken == ({"no_crash", "recovery_3s"} if caught else set())


@pytest.mark.parametrize("after_s, lead_ms, caught", [
    (1, 10, False), (1, 11, True), (1, 90, True), (30, 200, False), (30, 201, True),
])
def test_a_second_marker_may_add_only_drift(judge, after_s, lead_ms, caught):
    records = [reading(5), unbounded(5.1, disruptions=1), unbounded(5 + after_s, lead_ms * MS, disruptions=2)]
    assert ("no_leap_ahead" in judge(threads={"first": records})[0]) == caught


@pytest.mark.parametrize("earlier", [[], [reading(4), opening(4.5)]])
@pytest.mark.parametrize("disruptions", [0, 1])
def test_a_new_handle_may_step_only_after_a_disruption(judge, earlier, disruptions):
    records = [unbounded(5 + n / 1e6, -MS * (n < 3), disruptions=disruptions) for n in range(6)]
    assert ("no_step" in judge(threads={"first": earlier + records})[0]) == (not disruptions)


@pytest.mark.parametrize("disruptions", [0, 1])
def test_a_new_handle_may_overshoot_from_ahead_only_after_a_disruption(judge, disruptions):
    ahead = unbounded(5, 20000, disruptions=disruptions)
    records = [reading(4), opening(4.5), ahead, reading(5.01, -400, disruptions=disruptions)]
    assert ("no_overshoot" in judge(threads={"first": records})[0]) == (not disruptions)


@pytest.mark.parametrize("promise, outage_s", [("ride_through", 0.1), ("shared_ride_through", 3)])
@pytest.mark.parametrize("fault, caught", [
    ([event("pause", 10.3, 10.31)], False),
    ([event("kill", 10.3, 10.31, process="guest")], False),
    ([event("delete", 10.3, what="region")], False),
    ([event("delete", 10.3, what="ring")], True),
    ([event("delete", 10.3, what="page"), event("full", 10.3, 12, what="memory")], True),
])
def test_only_a_disruption_ends_a_ride_through(judge, promise, outage_s, fault, caught):
    events = [event("kill", 10, 10 + outage_s, process="host"), *fault]
    records = [reading(9), reading(10.35, status=HOLDOVER)]
    broken, _ = judge(events, {"first": records}, transport="ring", group=[{"oscillator": "shared"}])
    assert (promise in broken) == caught


@pytest.mark.parametrize("back_at, asked_at, caught", [
    (5.02, 5.14, False), (5.02, 5.16, True), (6, 6.01, True),
])
def test_an_old_agent_may_answer_only_while_its_kill_lands(judge, back_at, asked_at, caught):
    record = json.dumps({"version": 1, "started_from": 0})
    calls = [("save", reading(4)["before"]), ("show", reading(asked_at)["before"])]
    text = "".join(f"{verb} {ns} {ns} 0 {record}\n" for verb, ns in calls)
    broken, _ = judge([event("kill", 5, back_at, process="agent")], files={"calibration": text})
    assert ("calibration_used" in broken) == caught
