"""The checks of bridges, event loops and commands, on made-up records on each side of their edges."""

import json

import pytest

import made_up
import services
from made_up import HOLDOVER, MS, START_NS, event, reading, unbounded
from records import BRIDGED, CYCLE_NOW, POLLED_TICK, WAKING

judge = made_up.judge
LATE, UNTRUSTED = 1, 2
SCHEDULE = {"period": 10 * MS, "phase": 0, "tolerance": 50_000, "max_error": 1000}
# A reader that is SYNCED but from second 20 to 22.
FIRST = [(unbounded if 200 <= tenth <= 220 else reading)(tenth / 10) for tenth in range(600)]
PACKAGED = {"packaged": True, "walls": [(0, 0), (60, 60 * 10**9)]}


def ns(second):
    return START_NS + round(second * 1e9)


def look(second, **fields):
    return reading(second, **SCHEDULE | {"kind": CYCLE_NOW, "deadline": ns(6)} | fields)


def tick(second, **fields):
    usual = {"kind": POLLED_TICK, "deadline": ns(second), "before": ns(second) - 200_000, "width": 200_000}
    return reading(second, **SCHEDULE | usual | fields)


def waking(second, late=0, **fields):
    return reading(second + late / 1e9, **SCHEDULE | {"kind": WAKING, "deadline": ns(second)} | fields)


@pytest.mark.parametrize("offset, error, caught", [(500, 500, False), (501, 500, True), (0, 1001, True)])
def test_a_bridged_time_is_within_its_bound(judge, offset, error, caught):
    assert ("bridge" in judge([], {"bridge": [reading(5, offset, kind=BRIDGED, error=error)]})) == caught


@pytest.mark.parametrize("last_tick, last_look, broken", [
    ({}, {}, None),
    ({}, {"offset": 501}, "cycle_bound"),
    ({}, {"status": HOLDOVER, "error": 1001}, "trusted_until"),
    ({}, {"status": HOLDOVER, "error": 1001, "disruptions": 1}, None),
    ({"holders": 1}, {}, "cycle_descriptor"),
    ({"before": ns(5.0189), "width": 1_100_000}, {}, "cycle_descriptor"),
    ({"width": 198_999}, {}, "polled_tick_early"),
    ({"missed": 1}, {}, "polled_tick_result"),
    ({"phase": 1}, {}, "polled_tick_result"),
    ({"result": LATE}, {}, "polled_tick_result"),
    ({"before": ns(5.020052)}, {}, "polled_tick_result"),
    ({"result": UNTRUSTED}, {}, "polled_tick_result"),
    ({"result": UNTRUSTED}, {"disruptions": 1}, None),
])
def test_an_event_loop(judge, last_tick, last_look, broken):
    records = [look(5), tick(5.01), look(5.011), tick(5.02, **last_tick), look(5.021, **last_look)]
    assert judge([], {"event-loop": records}) - {"recovery_3s"} == {broken} - {None}


@pytest.mark.parametrize("at, fields, broken", [
    (10, {"late": 5 * MS}, None),
    (10, {"late": -1}, "run_clock"),
    (10, {"offset": 11 * MS, "width": 11 * MS}, "run_clock"),
    (10, {"deadline": ns(10) - 8000}, "run_phase"),
    (21, {"deadline": ns(21) - 8000}, None),
    (23, {"deadline": ns(23) - 8000}, "run_phase"),
])
def test_an_unchanged_loop(judge, at, fields, broken):
    records = [waking(at + step / 100, **(fields if step == 0 else {})) for step in range(-5, 5)]
    assert judge([], {"first": FIRST, "run": records}) - {"recovery_3s", "runs_on"} == {broken} - {None}


@pytest.mark.parametrize("signals, caught", [([20], False), ([], True), ([20, 30], True)])
def test_an_unchanged_loop_is_told_of_each_dropout_and_of_nothing_else(judge, signals, caught):
    records = [waking(step / 100, result=sum(step >= 100 * at for at in signals)) for step in range(4000)]
    assert ("run_signal" in judge([], {"first": FIRST, "run": records})) == caught


@pytest.mark.parametrize("at, until, code, caught", [
    (10, 10.1, 0, False), (21.9, 22.1, 0, False), (21, 21.1, 0, True),
    (21, 21.5, 1, False), (21, 21.4, 1, True), (10, 10.5, 1, True), (21, 21.5, 3, True),
])
def test_the_wait_command(judge, at, until, code, caught):
    files = {"waits": f"{ns(at)} {ns(until)} 0.5 {code}\n"}
    assert ("wait_command" in judge([], {"first": FIRST}, files)) == caught


def following(since, stratum=services.STRATUM):
    return f"{services.FOLLOWING} 2 {stratum} {services.source_id(ns(since))} {services.OFFSET_NS}"


# The time daemon follows a source from second 8 to 14, and has then lost it.
@pytest.mark.parametrize("at, source, broken", [
    (12, following(11), None),
    (12, following(7.8), "source_true"),
    (12, following(11, stratum=1), "source_true"),
    (16.9, following(13.9), None),
    (17.1, following(13.9), "source_fresh"),
    (17.1, f"{services.LOST} 2 0 0 0", None),
    (17.1, f"{services.LOST} 2 0 5 0", "source_true"),
    (12, f"{services.UNKNOWN} 0 0 0 0", "source_fresh"),
])
def test_the_hosts_source(judge, at, source, broken):
    found = judge([], {"first": FIRST}, {"sources": f"{ns(at)} {ns(at)} {source}\n"}, **PACKAGED)
    assert found & {"source_true", "source_fresh"} == {broken} - {None}


@pytest.mark.parametrize("at, until, said, code, events, broken", [
    (1, 19.99, "good", 0, [], None),
    (1, 20.01, "good", 0, [], "audit_good"),
    (21.99, 30, "good", 0, [event("disk", 25, side="host", fault="rolled_back")], "audit_good"),
    (20.5, 21.1, "good", 0, [], "audit_good"),
    (20.5, 21.1, "good", 0, [event("delete", 20, what="page")], "audit_good"),
    (20.51, 20.59, "good", 0, [], None),
    (1, 19.99, "good", 1, [], "audit_answers"),
    (19.6, 22.4, "bad", 1, [], None),
    (19.4, 22.4, "bad", 1, [], "audit_bad"),
    (30, 31, "unknown", 3, [], "audit_knows"),
    (30, 31, "unknown", 3, [event("kill", 30, 31, process="host")], "audit_knows"),
    (30, 31, "unknown", 3, [event("disk", 40, side="guest", fault="wiped")], "audit_knows"),
    (30, 31, "unknown", 3, [event("disk", 40, side="host", fault="wiped")], None),
])
def test_the_audit_command(judge, at, until, said, code, events, broken):
    stretch = {"since_utc_ns": at * 1e9, "until_utc_ns": until * 1e9, "verdict": said, "cause": None}
    answer = json.dumps({"code": code, "verdict": said, "guests": [{"stretches": [stretch]}]})
    found = judge(events, {"first": FIRST}, {"audit-host.json": answer}, **PACKAGED)
    assert {promise for promise in found if promise.startswith("audit")} == {broken} - {None}


@pytest.mark.parametrize("events, caught", [
    ([event("hang", 18, 21, process="host"), event("pause", 20.5, 21)], False),
    ([event("hang", 19, 21, process="host"), event("pause", 20.5, 21)], True),
    ([event("hang", 18, 21, process="host")], True),
])
def test_with_no_drift_only_an_outage_that_was_cut_short_may_be_unconfirmed(judge, events, caught):
    stretch = {"since_utc_ns": 18e9, "until_utc_ns": 20e9, "verdict": "unknown", "cause": "unconfirmed"}
    answer = json.dumps({"code": 3, "verdict": "unknown", "guests": [{"stretches": [stretch]}]})
    found = judge(events, {"first": FIRST}, {"audit-host.json": answer}, **PACKAGED)
    assert ("audit_knows" in found) == caught


@pytest.mark.parametrize("drift_ns, width, caught", [(-600, 0, False), (600, 0, False), (-300, 300, False),
                                                     (-300, 0, True), (500, 0, True), (-200, 400, True)])
def test_an_outage_in_which_the_clock_drifted_may_be_unconfirmed(judge, drift_ns, width, caught):
    first = [reading(tenth / 10, drift_ns * (tenth == 209), width=width) for tenth in range(600)]
    stretch = {"since_utc_ns": 17e9, "until_utc_ns": 21e9, "verdict": "unknown", "cause": "unconfirmed"}
    answer = json.dumps({"code": 3, "verdict": "unknown", "guests": [{"stretches": [stretch]}]})
    events = [event("hang", 18, 21, process="host")]
    found = judge(events, {"first": first}, {"audit-host.json": answer}, **PACKAGED)
    assert ("audit_knows" in found) == caught


@pytest.mark.parametrize("events, caught", [
    ([event("hang", 10, 11, process="host")], False),
    ([event("disk", 10, 11, side="host", fault="hung")], True),
])
def test_only_a_daemon_that_does_not_run_may_leave_its_supervisor_waiting(judge, events, caught):
    signs = [tenth / 10 for tenth in range(600) if not 100 <= tenth <= 110]
    assert ("signs_of_life" in judge(events, signs_of_life=signs)) == caught


@pytest.mark.parametrize("good_from, caught", [(19.999, True), (20.001, False)])
def test_a_reading_spoils_a_good_stretch_only_if_it_began_within_it(judge, good_from, caught):
    held_up = reading(20, status=HOLDOVER) | {"width": 2_000_000}
    stretch = {"since_utc_ns": good_from * 1e9, "until_utc_ns": 21e9, "verdict": "good", "cause": None}
    answer = json.dumps({"code": 0, "verdict": "good", "guests": [{"stretches": [stretch]}]})
    records = {"first": [reading(19.9), held_up, reading(20.1)]}
    assert ("audit_good" in judge([], records, {"audit-host.json": answer}, **PACKAGED)) == caught
