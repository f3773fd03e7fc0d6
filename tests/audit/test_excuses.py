"""Faults planted on each side of the edge of what the check excuses. The records are made up."""

import json

import pytest

import made_up
import verdict
from made_up import (HOLDOVER, MS, PRIVATE, START_NS, SYNCED, UNBOUNDED, event, opening, reading, unbounded,
                     unset)
from records import TICK, WAIT
from rig import PREFIX

judge = made_up.judge


def below_another_thread(second):
    return reading(second, floor=reading(second)["before"] + 2 * MS)


NEW_REGION = [event("delete", 5, what="region"), event("pause", 5.1, 5.5, marked=[0])]
LOST_PAGE = [event("kill", 4, 5.5, process="agent"), event("delete", 5, what="page")]
EVERY_FILE = [event("delete", 5, what="page_folder"), event("delete", 5, what="region")]


@pytest.mark.parametrize("events", [NEW_REGION, LOST_PAGE])
@pytest.mark.parametrize("thread", ["first", "sealed"])
@pytest.mark.parametrize("records, promise", [
    ([below_another_thread(5.6)], "never_backwards"),
    ([unbounded(5.6, 2 * MS), opening(5.6005), unbounded(5.601)], "never_backwards"),
    ([unbounded(5.6, 2 * MS), unbounded(5.601, epoch=8)], "never_backwards"),
    ([unbounded(5.6, 2 * MS), unbounded(5.601, epoch=PRIVATE)], "never_backwards"),
    ([reading(5.59), opening(5.6), unset(5.61)], "stays_set"),
    ([reading(5.6, disruptions=1), reading(5.601)], "fields"),
    ([reading(5.6), reading(5.601, epoch=8), reading(5.602)], "fields"),
    ([reading(5.6, 501)], "synced_within_1us"),
    ([reading(5.6, system_calls=1)], "no_system_call"),
])
def test_no_lost_file_excuses_a_wrong_reading(judge, events, thread, records, promise):
    assert promise in judge(events, {thread: records})


@pytest.mark.parametrize("events, at, caught", [
    ([], 5.6, True), (NEW_REGION[1:], 5.6, True), (LOST_PAGE[:1], 5.6, True), (LOST_PAGE, 20, True),
    (LOST_PAGE, 5.6, False), (NEW_REGION, 5.6, False),
])
def test_only_a_lost_file_begins_an_epoch(judge, events, at, caught):
    assert ("epoch_stays" in judge(events, {"first": [reading(at), reading(at + 0.1, epoch=8)]})) == caught


@pytest.mark.parametrize("events, caught", [
    (NEW_REGION, True), (EVERY_FILE, True), (LOST_PAGE, True),
    (LOST_PAGE + EVERY_FILE[:1], True), (LOST_PAGE + EVERY_FILE[1:], True), (LOST_PAGE + EVERY_FILE, False),
    ([*LOST_PAGE, EVERY_FILE[0], event("pause", 4.2, 4.4, jump_ns=MS)], False),
    ([*LOST_PAGE, event("truncate", 5, what="ceiling")], False),
])
@pytest.mark.parametrize("records", [
    [unbounded(5.6, 2 * MS), opening(5.6005), unbounded(5.601, epoch=8)],
    [reading(5.6, epoch=8, earlier_floor=reading(5.601)["before"])],
])
def test_a_new_epoch_keeps_order_if_the_agent_lived_or_a_file_is_left(judge, events, records, caught):
    broken = judge(events, {"first": records})
    assert "never_backwards" not in broken and ("order_across_epochs" in broken) == caught


@pytest.mark.parametrize("dead, calls, caught", [
    (["host", "agent"], 2, False), (["host", "agent"], 9, True), (["agent"], 2, True), (["host"], 2, True),
])
def test_a_synced_read_calls_the_kernel_only_seldom_and_with_both_programs_away(judge, dead, calls, caught):
    records = [reading(5.6 + call / 1000, system_calls=1) for call in range(calls)]
    events = [event("kill", 4, 7, process=process) for process in dead]
    assert ("no_system_call" in judge(events, {"first": records})) == caught


@pytest.mark.parametrize("thread, second, caught", [
    ("sealed", 20, False), ("sealed", 50, True), ("first", 20, True),
])
def test_only_a_handle_that_is_left_on_lost_files_looks_on_after_the_outage(judge, thread, second, caught):
    events = [event("kill", 4, 7, process=process) for process in ("host", "agent")]
    events.append(event("delete", 5, what="region"))
    assert ("no_system_call" in judge(events, {thread: [reading(second, system_calls=1)]})) == caught


@pytest.mark.parametrize("jump_s, below_s, caught", [
    (0, 1.5, False), (0, 1.7, True), (60, 61.5, False), (60, 61.7, True),
])
def test_a_new_epoch_starts_low_by_no_more_than_the_clock_leapt_or_stood(judge, jump_s, below_s, caught):
    events = [*LOST_PAGE, *EVERY_FILE, event("pause", 4.2, 4.4, jump_ns=jump_s * 10**9)]
    below = reading(5.6, epoch=8, earlier_floor=reading(5.6 + below_s)["before"])
    assert ("order_across_epochs" in judge(events, {"first": [below]})) == caught


@pytest.mark.parametrize("synced_at, caught", [(13.1, False), (13.4, True)])
def test_recovery_from_an_undated_leap_takes_twice_its_length_and_3_s_at_most(judge, synced_at, caught):
    """The new region is served by 6.2 s."""
    events = [event("delete", 5, what="region"), event("pause", 5.1, 5.2, jump_ns=2e9)]
    records = [(unbounded if 5 <= tenth / 10 < synced_at else reading)(tenth / 10) for tenth in range(601)]
    readers = {"first": records, "nobody-a": records}
    assert ("recovery_3s" in judge(events, readers, {"confined": "light\n"})) == caught


def test_a_page_lost_with_no_agent_excuses_no_later_epoch(judge):
    records = [reading(5.6), reading(5.7, epoch=8)]
    records += [unbounded(30.1, 2 * MS, epoch=8), opening(30.1005), unbounded(30.101, epoch=9)]
    events = [*LOST_PAGE, *EVERY_FILE, event("delete", 30, what="page")]
    assert "order_across_epochs" in judge(events, {"first": records})


@pytest.mark.parametrize("events, epoch, caught", [
    ([event("mark", 5.4), event("truncate", 5.5, what="region")], 8, True),
    ([event("mark", 5.4), event("truncate", 5.5, what="region")], PRIVATE, False),
    ([event("mark", 5.4), event("delete", 5.5, what="region")], PRIVATE, True),
    ([event("truncate", 5.5, what="page")], 8, True),
    ([event("truncate", 5.5, what="page")], PRIVATE, False),
    ([event("delete", 5.5, what="page")], PRIVATE, True),
])
def test_under_a_living_agent_only_a_cut_lets_a_private_epoch_start_low(judge, events, epoch, caught):
    below = unbounded(5.601, epoch=epoch, width=50 * MS, earlier_floor=reading(5.602)["before"])
    assert ("order_across_epochs" in judge(events, {"first": [reading(5.6), below]})) == caught


TRACES = [event("delete", 5, what="page"), event("delete", 5, what="region")]
TRACES += [event("disk", 5, side="guest", fault="wiped")]


@pytest.mark.parametrize("kept", [None, 0, 1, 2, 3])
def test_a_new_handle_may_be_unset_only_if_no_trace_of_the_old_page_is_left(judge, kept):
    events = [each for n, each in enumerate([*TRACES, LOST_PAGE[0]]) if n != kept]
    records = [reading(5.59), opening(5.6), unset(5.61)]
    assert ("stays_set" in judge(events, {"first": records})) == (kept is not None)


def test_a_handle_that_has_had_a_time_keeps_it_though_every_trace_is_lost(judge):
    assert "stays_set" in judge([*TRACES, LOST_PAGE[0]], {"first": [reading(5.59), unset(5.61)]})


def test_an_epoch_from_before_a_reboot_excuses_none_after_it(judge):
    threads = {"first": [reading(5.6), reading(5.7, epoch=8)]}
    threads["shifted"] = [reading(40), reading(40.1, epoch=8)]
    assert "epoch_stays" in judge([*LOST_PAGE, event("kill", 20, 21, process="guest")], threads)


def steady(since=0, until=0):
    """A whole run's readings, which are SYNCED but between the two."""
    seconds = (step / 10 for step in range(600))
    return [reading(second, status=HOLDOVER if since <= second < until else SYNCED) for second in seconds]


@pytest.mark.parametrize("events, thread, caught", [
    (NEW_REGION, "sealed", False), (NEW_REGION, "chrooted", True), (NEW_REGION[1:], "sealed", True),
    ([*NEW_REGION, event("kill", 20, 21, process="guest")], "sealed", True),
])
def test_only_the_sealed_reader_need_not_follow_a_new_file(judge, events, thread, caught):
    threads = {**dict.fromkeys(verdict.READERS, steady()), thread: steady(30, 60)}
    assert ("recovery_3s" in judge(events, threads)) == caught


@pytest.mark.parametrize("events, caught", [
    ([], True), ([event("hang", 10, 28.8, process="host")], True),
    ([event("hang", 10, 29, process="host")], False),
    ([event("delete", 29.9, what="ring")], True), ([event("pause", 29.9, 30)], False),
    ([event("pause", 29.2, 29.5)], True), ([event("pause", 29, 29.5)], False),
])
def test_a_dropout_by_hand_needs_a_cause(judge, events, caught):
    assert ("stays_synced" in judge(events, {"first": steady(30.1, 30.2)}, alive=60)) == caught


def test_a_guest_that_is_back_after_a_pause_may_not_leave_again(judge):
    records = steady(29.5, 29.8)[:300] + steady(30.1, 30.2)[300:]
    assert "stays_synced" in judge([event("pause", 29, 29.5)], {"first": records}, alive=60)


@pytest.mark.parametrize("events, caught", [([], True), ([event("pause", 30, 30.05)], False)])
def test_a_tick_that_is_not_synced_is_a_dropout(judge, events, caught):
    ticks = [reading(30, kind=TICK), reading(30.1, kind=TICK, status=HOLDOVER)]
    assert ("stays_synced" in judge(events, {"cycle-a": ticks}, alive=60)) == caught


@pytest.mark.parametrize("since, caught", [(30.1, True), (31.5, True), (29, False)])
def test_a_slow_change_of_release_excuses_no_dropout(judge, since, caught):
    events = [event("swap", 30, 30.6, process="agent")]
    assert ("live_upgrade" in judge(events, {"first": steady(since, since + 0.1)})) == caught


@pytest.mark.parametrize("agent_away_until, caught", [(5.4, True), (5.6, False)])
def test_the_clock_may_stand_only_while_its_agent_is_away(judge, agent_away_until, caught):
    records = [unbounded(5 + step / 10, -100 * MS * step, disruptions=1) for step in range(11)]
    events = [event("kill", 4, 8, process="host"), event("hang", 4, agent_away_until, process="agent")]
    assert ("runs_on" in judge(events, {"first": records})) == caught


@pytest.mark.parametrize("launched, caught", [(4.4, True), (4.6, False)])
def test_an_agent_has_a_second_to_start_before_it_must_move_the_clock(judge, launched, caught):
    records = [unbounded(5 + step / 10, -100 * MS * step, disruptions=1) for step in range(11)]
    assert ("runs_on" in judge([event("kill", 4, launched, process="agent")], {"first": records})) == caught


@pytest.mark.parametrize("events, thread, caught", [
    ([], "starved", True), (LOST_PAGE, "starved", False), (LOST_PAGE, "chrooted", True),
])
def test_only_a_reader_that_cannot_open_a_new_page_may_stand(judge, events, thread, caught):
    records = [unbounded(5 + step / 10, -100 * MS * step, disruptions=1) for step in range(22)]
    assert ("runs_on" in judge(events, {thread: records})) == caught


@pytest.mark.parametrize("since, caught", [(10, False), (11, True)])
def test_a_starved_reader_may_stand_only_until_it_can_follow(judge, since, caught):
    records = [unbounded(since + step / 10, -100 * MS * step, disruptions=1) for step in range(11)]
    assert ("runs_on" in judge(LOST_PAGE, {"starved": records})) == caught


@pytest.mark.parametrize("events, caught", [
    ([], True), (NEW_REGION, True), (LOST_PAGE, False), ([event("truncate", 5, what="ceiling")], False),
    ([*NEW_REGION, event("kill", 19, 19.1, process="agent")], False),
    ([*NEW_REGION, event("kill", 22.2, 22.3, process="agent")], True),
    ([*LOST_PAGE, event("kill", 8, 8.1, process="guest"), event("delete", 10, what="page")], True),
])
def test_a_sealed_reader_may_stand_only_if_no_living_agent_raises_its_ceiling(judge, events, caught):
    records = [unbounded(20 + step / 10, -100 * MS * step, disruptions=1) for step in range(23)]
    assert ("runs_on" in judge(events, {"sealed": records})) == caught


@pytest.mark.parametrize("thread, later, caught", [
    ("sealed", reading, True), ("sealed", unbounded, False), ("chrooted", reading, False),
])
def test_a_reader_that_cannot_follow_has_no_bound_in_a_later_epoch(judge, thread, later, caught):
    assert ("left_behind" in judge(NEW_REGION, {thread: [reading(4.9), later(5.6, epoch=8)]})) == caught


def test_a_region_that_is_recreated_excuses_nothing_before_that(judge):
    records = [unbounded(5 + step / 10, -100 * MS * step, disruptions=1) for step in range(11)]
    assert "runs_on" in judge([event("kill", 4, 8, process="host", region="recreated")], {"first": records})


@pytest.mark.parametrize("marked_at, called_at, caught", [
    (5.0001, 5.0009, True), (5.0001, 5.0011, False), (5.0012, 5.0011, True),
])
def test_a_wait_may_miss_only_a_disruption_that_was_over_before_the_call(judge, marked_at, called_at, caught):
    wait = reading(called_at, kind=WAIT, disruptions=1, max_error=1000, result=1)
    assert ("waits" in judge([event("mark", marked_at)], {"actuator": [reading(5), wait]})) == caught


@pytest.mark.parametrize("fault, fields, caught", [
    (event("pause", 5.0002, 7.2), {}, False),
    (event("mark", 5.0002), {}, True),
    (event("pause", 7.3, 9.5), {}, True),
    (event("pause", 5.0002, 7.2), {"width": 30 * MS}, True),
    (event("pause", 5.0002, 7.2), {"result": 0, "tolerance": 10_000 * MS}, True),
    (event("pause", 5.0002, 7.2), {"status": HOLDOVER, "error": UNBOUNDED, "max_error": UNBOUNDED}, True),
])
def test_a_wait_that_a_pause_has_stopped_as_it_began_may_be_late(judge, fault, fields, caught):
    usual = {"kind": WAIT, "disruptions": 1, "max_error": 1000, "result": 1, "width": 2210 * MS,
             "deadline": reading(5.005)["before"]} | fields
    wait = reading(5.0001, usual["width"], **usual)
    assert ("waits" in judge([fault], {"actuator": [reading(5), wait]})) == caught


@pytest.mark.parametrize("back_at, caught", [(3.9, True), (4.1, False)])
def test_an_agent_that_is_still_starting_has_not_lived_through_a_loss(judge, back_at, caught):
    events = [event("kill", 3, back_at, process="agent"), *EVERY_FILE]
    records = [unbounded(5.6, 2 * MS), opening(5.6005), unbounded(5.601, epoch=8)]
    assert ("order_across_epochs" in judge(events, {"first": records})) == caught


@pytest.mark.parametrize("after, caught", [
    ([reading(5.6)], True), ([reading(5.6, status=HOLDOVER)], True),
    ([reading(5.6, disruptions=1)], False), ([unbounded(5.55), reading(5.6)], False),
])
def test_a_reader_on_a_lost_region_may_not_miss_a_marker(judge, after, caught):
    assert ("marker_seen" in judge(NEW_REGION, {"sealed": [reading(4.9), *after]}, alive=60)) == caught


@pytest.mark.parametrize("file, fault, caught", [
    ("region", "remounted", False), ("region", "deleted", True), ("page", "remounted", True),
])
def test_another_guests_lost_file_begins_no_epoch(judge, file, fault, caught):
    events = [event("file", 5, file=file, fault=fault, guests="1")]
    assert ("epoch_stays" in judge(events, {"first": [reading(5), reading(5.1, epoch=8)]})) == caught


@pytest.mark.parametrize("thread, until, caught", [
    ("starved", 9.4, False), ("starved", 9.7, True), ("first", 9.4, True),
])
def test_a_starved_reader_must_follow_as_soon_as_it_can(judge, thread, until, caught):
    """Its starving ends at second 9.4."""
    events = [event("kill", 5, 6, process="host", region="recreated")]
    threads = {**dict.fromkeys(verdict.READERS, steady()), thread: steady(6, until)}
    assert ("recovery_3s" in judge(events, threads)) == caught


DEADLINE = reading(5)["before"]


@pytest.mark.parametrize("change, promises", [
    ({}, set()),
    ({"offset": 101, "result": 1}, set()),
    ({"previous": DEADLINE - 3 * MS, "missed": 2}, set()),
    ({"disruptions": 1, "result": 2}, set()),
    ({"deadline": 0, "disruptions": 1, "result": 2}, set()),
    ({"deadline": 0, "tolerance": 2**62}, {"tick_result"}),
    ({"offset": -1}, {"tick_early"}),
    ({"previous": DEADLINE}, {"tick_order"}),
    ({"holders": 1}, {"tick_held"}),
    ({"previous": DEADLINE - 3 * MS, "missed": 1}, {"tick_missed"}),
    ({"offset": 101}, {"tick_result"}),
    ({"phase": 1}, {"tick_result"}),
    ({"error": 1000, "max_error": 999}, {"tick_result"}),
    ({"disruptions": 1}, {"tick_result"}),
    ({"result": 2}, {"tick_result"}),
    ({"epoch": 8}, {"tick_result"}),
    ({"previous": DEADLINE, "disruptions": 1, "result": 2}, {"tick_order"}),
])
def test_a_wrong_tick_is_caught(judge, change, promises):
    tick = {"deadline": DEADLINE, "previous": DEADLINE - MS, "period": MS}
    tick |= {"tolerance": 100, "max_error": 1000, "previous_epoch": 7}
    assert judge(threads={"cycle-a": [reading(5, kind=TICK, **tick | change)]}) - {"recovery_3s"} == promises


@pytest.mark.parametrize("what", ["region", "page"])
def test_an_agent_may_not_refuse_for_a_file_that_is_lost_as_it_starts(judge, what):
    assert "no_crash" in judge([event("delete", 5, what=what)], refusals=[(4.5, 5.3, 2, 0)])


@pytest.mark.parametrize("launched, caught", [(5.4, False), (0, True)])
def test_full_memory_does_not_excuse_the_end_of_a_running_agent(judge, launched, caught):
    events = [event("full", 4, 8, what="memory"), event("delete", 5, what="page")]
    assert ("no_crash" in judge(events, refusals=[(launched, 5.5, 2, 0)])) == caught


@pytest.mark.parametrize("planted", [
    {},
    {"crashes": [(5, "the agent ended with -11")]},
    {"refusals": [(0, 5, 2, None)]},
    {"files": {"crashes": f"{START_NS + 10**9} 7\n"}},
    {"files": {"calibration": f"save {START_NS + 10**9} {START_NS + 10**9} -6 aborted\n"}},
])
def test_a_crash_is_caught(judge, planted):
    assert ("no_crash" in judge(**planted)) == bool(planted)


@pytest.mark.parametrize("pageless, caught", [([0], False), ([1], True)])
def test_a_reboot_in_a_pause_needs_memory_only_until_it_has_its_page(judge, pageless, caught):
    events = [event("pause", 4, 6), event("kill", 4.5, 4.6, process="guest")]
    events += [event("full", 6.1, 12, what="memory", pageless=pageless)]
    synced = [reading(step / 10) for step in range(600) if not 45 <= step < 120]
    broken = judge(events, dict.fromkeys(verdict.READERS, synced), refusals=[(6.5, 6.6, 2, 0)])
    assert broken == ({"no_crash", "recovery_3s"} if caught else set())


@pytest.mark.parametrize("after_s, lead_ms, caught", [
    (1, 0.6, False), (1, 0.7, True), (30, 15.1, False), (30, 15.2, True),
])
def test_a_second_marker_may_add_only_drift(judge, after_s, lead_ms, caught):
    records = [reading(5), unbounded(5.1, disruptions=1),
               unbounded(5 + after_s, int(lead_ms * MS), disruptions=2)]
    assert ("no_leap_ahead" in judge(threads={"first": records})) == caught


@pytest.mark.parametrize("cut_at, rises_at, caught", [
    (None, 5.9, False), (None, 8.1, True), (4.5, 8.1, False), (4.5, 12, True), (5.5, 8.1, True),
])
def test_only_a_page_that_is_already_cut_may_put_off_the_count_of_a_marker(judge, cut_at, rises_at, caught):
    events = [event("hang", 4, 8, process="agent"), event("mark", 5, marked=[0])]
    events += [event("truncate", cut_at, what="page")] if cut_at else []
    records = [unbounded(tenth / 10, disruptions=int(tenth / 10 >= rises_at)) for tenth in range(30, 140)]
    assert ("disruptions_rise" in judge(events, {"first": records})) == caught


@pytest.mark.parametrize("lead_ms, caught", [(13, False), (14, True)])
def test_markers_add_a_quantum_each_whatever_the_bound(judge, lead_ms, caught):
    records = [reading(5, status=HOLDOVER, error=2000 * MS), unbounded(30, lead_ms * MS, disruptions=20)]
    assert ("no_leap_ahead" in judge(threads={"first": records})) == caught


@pytest.mark.parametrize("events", [NEW_REGION, [*LOST_PAGE, event("kill", 4.1, 9, process="host")]])
@pytest.mark.parametrize("lead_us, caught", [(180, False), (190, True)])
def test_a_lost_file_adds_no_more_than_a_marker(judge, events, lead_us, caught):
    records = [reading(5), unbounded(5.1, lead_us * 1000, disruptions=2)]
    assert ("no_leap_ahead" in judge(events, {"first": records})) == caught


@pytest.mark.parametrize("earlier", [[], [reading(4), opening(4.5)]])
@pytest.mark.parametrize("disruptions", [0, 1])
def test_a_new_handle_may_step_only_after_a_disruption(judge, earlier, disruptions):
    records = [unbounded(5 + n / 1e6, -MS * (n < 3), disruptions=disruptions) for n in range(6)]
    assert ("no_step" in judge(threads={"first": earlier + records})) == (not disruptions)


@pytest.mark.parametrize("before, caught", [(reading, False), (unbounded, True)])
def test_a_new_handle_that_has_lost_the_bound_is_in_stairs_whatever_its_count(judge, before, caught):
    records = [reading(3, disruptions=1), before(4, disruptions=1), opening(4.5)]
    records += [unbounded(5 + n / 1e6, -MS * (n < 3), disruptions=1) for n in range(6)]
    assert ("no_step" in judge(threads={"first": records})) == caught


@pytest.mark.parametrize("disruptions", [0, 1])
def test_a_new_handle_may_overshoot_from_ahead_only_after_a_disruption(judge, disruptions):
    ahead = unbounded(5, 20000, disruptions=disruptions)
    records = [reading(4), opening(4.5), ahead, reading(5.01, -400, disruptions=disruptions)]
    assert ("no_overshoot" in judge(threads={"first": records})) == (not disruptions)


@pytest.mark.parametrize("promise, outage_s", [("ride_through", 0.1), ("shared_ride_through", 3)])
@pytest.mark.parametrize("fault, caught", [
    ([event("pause", 10.3, 10.31)], False),
    ([event("kill", 10.3, 10.31, process="guest")], False),
    ([event("delete", 10.3, what="region")], False),
    ([event("delete", 10.3, what="ring")], True),
    ([event("delete", 10.3, what="page")], False),
    ([event("full", 10.3, 12, what="memory")], True),
])
def test_only_a_disruption_ends_a_ride_through(judge, promise, outage_s, fault, caught):
    events = [event("kill", 10, 10 + outage_s, process="host"), *fault]
    records = [reading(9), reading(10.35, status=HOLDOVER)]
    broken = judge(events, {"first": records}, transport="ring", group=[{"oscillator": "shared"}])
    assert (promise in broken) == caught


@pytest.mark.parametrize("back_at, asked_at, caught", [
    (5.02, 5.14, False), (5.02, 5.16, True), (6, 6.01, True),
])
def test_an_old_agent_may_answer_only_while_its_kill_lands(judge, back_at, asked_at, caught):
    record = json.dumps({"version": 1, "started_from": 0})
    calls = [("save", reading(4)["before"]), ("show", reading(asked_at)["before"])]
    text = "".join(f"{verb} {ns} {ns} 0 {record}\n" for verb, ns in calls)
    broken = judge([event("kill", 5, back_at, process="agent")], files={"calibration": text})
    assert ("calibration_used" in broken) == caught


@pytest.mark.parametrize("sides, caught", [(["guest"], True), (["host"], True), (["guest", "host"], False)])
def test_a_new_agents_save_hides_no_loss(judge, sides, caught):
    saves = {reading(4)["before"]: 4000, reading(8)["before"]: 8000}
    text = "".join(f"save {ns} {ns} 0 {json.dumps({'version': version, 'started_from': 0})}\n"
                   for ns, version in saves.items())
    wipes = [event("disk", 5.5, side=side, fault="wiped") for side in sides]
    broken = judge([event("kill", 5, 6, process="agent"), *wipes], files={"calibration": text})
    assert ("calibration_used" in broken) == caught


@pytest.mark.parametrize("lost, lead_ms, caught", [([], 1, True), (NEW_REGION[:1], 2000, False),
                                                   (NEW_REGION[:1], 2001, True)])
def test_only_a_leap_whose_marker_may_have_missed_excuses_a_lead(judge, lost, lead_ms, caught):
    records = [reading(5), unbounded(5.2, lead_ms * MS, disruptions=1)]
    broken = judge([*lost, event("pause", 5.1, 5.2, jump_ns=2e9)], {"first": records}, marker="vmclock")
    assert ("no_leap_ahead" in broken) == caught


@pytest.mark.parametrize("read, second, marker, caught", [
    (reading, 5.2, "vmclock", True), (unbounded, 5.2, "region", True),
    (unbounded, 5.2, "vmclock", False), (unbounded, 9, "vmclock", True),
])
def test_only_an_undated_marker_excuses_a_reading_below_an_observers(judge, read, second, marker, caught):
    below = read(second, synced_floor=reading(second)["before"] + 1)
    broken = judge([event("pause", 5.1, 5.2)], {"first": [below]}, marker=marker)
    assert ("never_backwards" in broken) == caught


ALARM = event("alarm", 5, 6, held=5.1, lifting=5.9)
NEW_TIMESCALE = event("kill", 5, 5.2, process="host", new_timescale=True)


def restart(**settings):
    return event("kill", 5, 5.2, process="agent", settings=settings)


@pytest.mark.parametrize("fault", [
    ALARM, NEW_TIMESCALE, restart(oscillator="own"), event("disk", 5, 9, side="guest", fault="hung"),
    event("mark", 5, vmclock=True, marked=[0]), event("truncate", 5, what="ceiling", stale_s=2),
])
@pytest.mark.parametrize("records, promise", [
    ([below_another_thread(5.3)], "never_backwards"),
    ([reading(5.3), unbounded(5.30001, -MS, epoch=8)], "never_backwards"),
    ([reading(5.3, 501)], "synced_within_1us"),
    ([reading(5.3, 501, status=HOLDOVER)], "holdover_honest"),
])
def test_no_upset_excuses_a_wrong_or_backward_reading(judge, fault, records, promise):
    assert promise in judge([fault], {"first": records})


@pytest.mark.parametrize("events, since, caught", [
    ([], 5.5, True), ([], 5.95, False), ([event("delete", 5.4, what="regions")], 5.5, False),
    ([event("delete", 5.4, what="region")], 5.5, True),
])
def test_no_reading_has_a_bound_while_an_alarm_is_held(judge, events, since, caught):
    records = [reading(since), reading(since + 0.01)]
    assert ("alarm_holds" in judge([ALARM, *events], {"first": records})) == caught


@pytest.mark.parametrize("fault, promise", [
    (restart(oscillator="own"), None), (NEW_TIMESCALE, None), (ALARM, None),
    (restart(sync_hz=64), "ride_through"), (restart(oscillator="shared"), "ride_through"),
    (event("disk", 5, 9, side="host", fault="hung"), "stays_synced"),
    (event("disk", 5, side="guest", fault="rolled_back"), "stays_synced"),
])
def test_only_an_upset_of_what_the_bound_rests_on_may_cost_a_dropout(judge, fault, promise):
    broken = judge([fault], {"first": steady(5.25, 5.4)}, alive=60, group=[{"oscillator": "shared"}])
    assert promise in broken if promise else not broken & {"ride_through", "stays_synced"}


@pytest.mark.parametrize("fault", [restart(oscillator="own"), NEW_TIMESCALE])
@pytest.mark.parametrize("until, caught", [(8.1, False), (8.4, True)])
def test_such_an_upset_does_not_put_off_the_recovery(judge, fault, until, caught):
    assert ("recovery_3s" in judge([fault], dict.fromkeys(verdict.READERS, steady(5.25, until)))) == caught


@pytest.mark.parametrize("events, caught", [
    ([NEW_TIMESCALE], False), ([ALARM], True), ([event("delete", 2, what="page"), NEW_TIMESCALE], True),
    *(([event("truncate", 2, what=file), NEW_TIMESCALE], file != "region")
      for file in ("page", "ceiling", "region")),
])
def test_only_a_new_timescale_begins_an_epoch_on_the_same_page(judge, events, caught):
    assert ("left_behind" in judge(events, {"sealed": [reading(4.9), reading(5.6, epoch=8)]})) == caught


@pytest.mark.parametrize("orphaned, back_at", [(True, 9), (True, 6), (False, 9)])
def test_a_stranded_handle_may_not_stand_with_or_without_a_daemon(judge, orphaned, back_at):
    events = [event("delete", 4.9, what="page"), event("kill", 5, 5.2, process="agent")]
    events += [event("kill", 5, back_at, process="host"), *[event("delete", 5.1, what="page")] * orphaned]
    records = [unbounded(5 + step / 10, -100 * MS * step, disruptions=1) for step in range(35)]
    assert "runs_on" in judge(events, {"first": records})


@pytest.mark.parametrize("cut_at, caught", [(5.3, False), (8, True)])
def test_a_sealed_reader_may_go_on_standing_only_once_it_is_cut_off(judge, cut_at, caught):
    events = [event("kill", cut_at - 0.2, cut_at + 0.3, process="agent")]
    events.append(event("delete", cut_at, what="page"))
    records = [unbounded(5 + step / 10, -100 * MS * step, disruptions=1) for step in range(50)]
    assert ("runs_on" in judge(events, {"sealed": records})) == caught


def test_what_a_run_could_not_judge_is_counted(judge, tmp_path):
    judge([event("kill", 5, 6, process="host"), event("pause", 8, 9)])
    result = verdict.judge(PREFIX / "tests/audit-inspector", tmp_path)
    assert result["not_judged"] == {"no_herd": 1, "rounds_spread": 2}


@pytest.mark.parametrize("thread, marked_at, broken", [
    ("nobody-a", 5, set()), ("first", 5, {"epoch_stays", "fields"}),
    ("nobody-a", 20, {"epoch_stays", "fields"}),
])
def test_only_an_observer_leaves_its_epoch_at_a_marker(judge, thread, marked_at, broken):
    records = [reading(4.9), unbounded(5.01, epoch=PRIVATE, disruptions=1), reading(5.1, disruptions=1)]
    found = judge([event("mark", marked_at, marked=[0])], {thread: records}, {"confined": "unprivileged\n"})
    assert found & {"epoch_stays", "fields"} == broken


@pytest.mark.parametrize("kind, what, away, caught", [
    ("truncate", "region", PRIVATE, False), ("truncate", "region", 8, True),
    ("delete", "region", PRIVATE, True), ("truncate", "page", PRIVATE, True),
])
def test_a_handle_comes_back_only_from_a_private_epoch_after_a_cut_region(judge, kind, what, away, caught):
    records = [reading(4.9), unbounded(5.01, epoch=away), reading(5.02), reading(5.03)]
    assert ("fields" in judge([event(kind, 5, what=what)], {"first": records})) == caught


@pytest.mark.parametrize("again, caught", [(20, False), (40, True)])
def test_a_return_to_a_private_epoch_needs_a_cause_of_its_own(judge, again, caught):
    cuts = [event("truncate", at, what="region") for at in (5, again)]
    records = [reading(4.9), unbounded(5.01, epoch=PRIVATE), reading(5.02), reading(19.9),
               unbounded(20.01, epoch=PRIVATE)]
    assert ("epoch_stays" in judge(cuts, {"first": records})) == caught


@pytest.mark.parametrize("hung_until, caught", [(6, True), (11, False)])
def test_disks_that_answer_again_excuse_no_lost_save(judge, hung_until, caught):
    calls = [("save", reading(4)["before"], 2), ("show", reading(12)["before"], 1)]
    text = "".join(f"{verb} {ns} {ns} 0 {json.dumps({'version': version})}\n" for verb, ns, version in calls)
    hangs = [event("disk", 5, hung_until, side=side, fault="hung") for side in ("guest", "host")]
    assert ("calibration_durable" in judge(hangs, files={"calibration": text})) == caught
