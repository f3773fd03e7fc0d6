"""Bounds that end with no exchange to confirm them, and the age of the last exchange."""

import ctypes
import json
import subprocess
from datetime import datetime, timezone

import pytest
from known_bug import known_bug, the_bug
from rig import PREFIX, wait_for
from test_faults_together import LIBRARY, SECOND, SYNCED, UNBOUNDED, Guest, Reading


def converted(guest, stamp):
    reading = Reading()
    LIBRARY.cotime_convert(guest.handle, ctypes.byref(stamp), ctypes.c_size_t(1), ctypes.byref(reading))
    return reading


def is_found_wrong_after_recovery(plant, guest):
    """A page that keeps the old bound is SYNCED before any exchange has judged that."""
    started = guest.status()["time_ns"]

    def last_exchange_if_synced():
        status = guest.status()
        exchanged = status["time_ns"] - status["since_last_sample_ns"]
        return status["status"] == "SYNCED" and exchanged > started and exchanged

    def log_with_marker():
        events = plant.in_guest(guest.name, "events")
        return any(event["cause"] == "marker" and event["time_ns"] > judged for event in events) and events

    judged = wait_for(last_exchange_if_synced, 20, "exchange")
    guest.mark()  # Once that is in the log, so is all before it.
    return "found_wrong" in [event["cause"] for event in wait_for(log_with_marker, 20, "marker")]


def in_an_outage(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    wait_for(lambda: guest.status()["evidence_span_ns"] > SECOND, 20, "evidence")
    plant.kill(plant.daemon)
    return guest


@pytest.mark.parametrize("jump", [0, SECOND // 10, 1000 * SECOND])
def test_a_bound_that_is_withdrawn_in_an_outage_is_checked_after_it(plant, jump):
    guest = in_an_outage(plant)
    guest.kill_agent()
    guest.jump(jump)
    stamp = LIBRARY.cotime_stamp_now(guest.handle)
    assert converted(guest, stamp).error_ns != UNBOUNDED
    for _ in range(2):
        guest.start_agent("HOLDOVER", "--envelope-step-ppm", "0.5")
        guest.kill_agent()
    guest.start_agent("HOLDOVER", "--envelope-step-ppm", "0.5")
    plant.start_daemon()
    if jump > SECOND:
        wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
        assert converted(guest, stamp).error_ns == UNBOUNDED
        plant.in_guest(guest.name, "new-epoch")
    wait_for(lambda: guest.now().status == SYNCED, 20, "SYNCED")
    assert is_found_wrong_after_recovery(plant, guest) == (jump != 0)
    assert (converted(guest, stamp).error_ns == UNBOUNDED) == (jump != 0)


@pytest.mark.parametrize("jump", [0, SECOND // 10])
@pytest.mark.parametrize("cut", [False, True])
def test_a_region_that_is_lost_in_an_outage_is_judged_after_it(plant, cut, jump):
    guest = in_an_outage(plant)
    guest.jump(jump)
    epoch = guest.now().epoch
    if cut:
        guest.region.write_bytes(b"")
    else:
        guest.region.unlink()
    wait_for(lambda: guest.status().get("epoch", epoch) != epoch, 20, "new page")
    guest.kill_agent()
    guest.start_agent("HOLDOVER")
    plant.start_daemon()
    wait_for(lambda: guest.now().status == SYNCED, 20, "SYNCED")
    assert is_found_wrong_after_recovery(plant, guest) == (jump != 0)


def is_found_wrong_on_the_next_page(plant, guest):
    plant.start_daemon()
    guest.start_agent("SYNCED")
    return is_found_wrong_after_recovery(plant, guest)


@pytest.mark.parametrize("jump", [0, SECOND // 1000, -SECOND // 1000])
@pytest.mark.parametrize("withdrawn", [False, True])
@pytest.mark.parametrize("lost", ["page", "ceiling", "region", "page_and_ceiling"])
def test_a_jump_is_found_wrong_though_a_file_is_lost_with_no_agent(plant, lost, withdrawn, jump):
    guest = in_an_outage(plant)
    guest.kill_agent()
    guest.jump(jump)
    assert guest.now().error_ns < SECOND // 2000
    if withdrawn:
        guest.start_agent("HOLDOVER", "--envelope-step-ppm", "0.5")
        guest.kill_agent()
    page = plant.clock(guest.name)
    for each in lost.split("_and_"):
        {"page": page, "ceiling": page.with_suffix(".clock.ceiling"), "region": guest.region}[each].unlink()
    assert is_found_wrong_on_the_next_page(plant, guest) == (jump != 0)


@known_bug("lost-page-hides-a-wrong-stretch")
@pytest.mark.parametrize("hidden_by", ["a marker", "the loss of page and region"])
def test_a_jump_that_may_have_been_marked_is_found_wrong(plant, hidden_by):
    guest = in_an_outage(plant)
    guest.kill_agent()
    guest.jump(SECOND // 1000)
    moment = f"{datetime.now(timezone.utc):%FT%T.%f}Z"
    assert guest.now().error_ns < SECOND // 2000
    if hidden_by == "a marker":
        guest.mark()
    else:
        guest.region.unlink()
        plant.clock(guest.name).unlink()
    is_found = is_found_wrong_on_the_next_page(plant, guest)
    for place in (guest.name, "--regions", plant.regions), ("--state", plant.folder / guest.name):
        audit = subprocess.run([PREFIX / "bin/cotime", "audit", *place, "--since", moment, "--until", moment,
                                "--json"], stdout=subprocess.PIPE, check=False)
        assert json.loads(audit.stdout)["verdict"] in ("bad", "unknown")
    with the_bug():
        assert is_found


def test_a_marked_jump_is_not_found_wrong_after_the_page_is_lost(plant):
    guest = in_an_outage(plant)
    guest.kill_agent()
    plant.clock(guest.name).unlink()
    plant.on_host("mark", guest.name)
    guest.jump(SECOND // 1000)
    assert not is_found_wrong_on_the_next_page(plant, guest)


def test_a_lost_region_and_then_a_lost_page_call_no_right_reading_wrong(plant):
    guest = in_an_outage(plant)
    epoch = guest.now().epoch
    guest.region.write_bytes(b"")
    wait_for(lambda: guest.status().get("epoch", epoch) != epoch, 20, "new page")
    guest.kill_agent()
    plant.clock(guest.name).unlink()
    assert not is_found_wrong_on_the_next_page(plant, guest)


def test_a_marked_jump_is_not_found_wrong_after_the_region_is_lost(plant):
    guest = in_an_outage(plant)
    epoch = guest.now().epoch
    guest.region.write_bytes(b"")
    wait_for(lambda: guest.status().get("epoch", epoch) != epoch, 20, "new page")
    guest.mark()
    guest.jump(SECOND // 1000)
    plant.start_daemon()
    assert not is_found_wrong_after_recovery(plant, guest)


def test_a_region_that_is_put_back_with_no_agent_is_only_lost(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.kill_agent()
    aside = guest.region.parent.with_name("aside")

    def is_void(region):
        return region.read_bytes()[135] & 4 != 0

    guest.region.rename(aside)
    wait_for(lambda: is_void(aside), 20, "void region")
    aside.rename(guest.region)
    wait_for(lambda: not is_void(guest.region), 20, "served region")
    guest.start_agent("SYNCED")
    assert not is_found_wrong_after_recovery(plant, guest)
    causes = {event["cause"] for event in plant.in_guest(guest.name, "events")}
    assert "lost_page" in causes and "reference_broke" not in causes


def test_an_outage_stays_as_long_when_the_counter_jumps_back(plant):
    guest = in_an_outage(plant)
    wait_for(lambda: guest.status()["since_last_sample_ns"] > SECOND, 20, "outage")
    guest.jump(-3600 * SECOND)
    rounds = guest.status()["rounds"]
    wait_for(lambda: guest.status()["rounds"] > rounds + 4, 20, "rounds")
    assert SECOND < guest.status()["since_last_sample_ns"] < 60 * SECOND
