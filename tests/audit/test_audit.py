"""A short slice of the independent check, and proof that it fails on doctored records."""

import json
import os
import shutil
import struct
import subprocess

import pytest

import audit
import verdict
from live_runs import assert_held, run
from made_up import HOLDOVER, SYNCED, UNBOUNDED, read_records, write_records
from records import FROM_UTC, LATE_UTC, NOW, PROMISE, STAMP, TIMER, UTC, WAIT, WATCH
from rig import PREFIX


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("audit") / "slice"
    return folder, run(audit.HERE / "slice.toml", folder)


def test_every_promise_is_tried_and_holds(recorded):
    _, result = recorded
    assert_held(result)
    assert set(result["checked"]) >= {promise for promise, *_ in READINGS + CALLS}
    assert set(result["checked"]) >= {"no_system_call", "tick_early", "tick_held", "tick_order"}


@pytest.mark.skipif(os.getuid() != 0, reason="only root can become another user")
def test_some_readers_are_confined(recorded):
    checked = recorded[1]["checked"]
    assert checked["unprivileged"] and checked["chrooted"] and checked["sealed"]
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode == 0:
        assert checked["sandboxed"] > 0


def time_of(record):
    return record["before"] + record["offset"]


def burst(records, length=6):
    """Consecutive SYNCED readings, close together."""
    for i in range(len(records) - length):
        some = records[i:i + length]
        synced = all((each["kind"], each["status"]) == (NOW, SYNCED) for each in some)
        if synced and some[-1]["before"] - some[0]["before"] < 5000:
            return some


def first(records, **fields):
    return next(each for each in records if fields.items() <= each.items())


def shift(some, ns, **fields):
    """Puts the readings that far outside their brackets."""
    for each in some:
        each.update(offset=ns + (each["width"] if ns > 0 else 0), **fields)


def just_outside(record):
    shift([record], record["error"] + 1)


def misplace(kind):
    return lambda records: shift([first(records, kind=kind)], 5001, status=HOLDOVER, error=5000, result=0)


def step_back(records):
    earlier, later, *_ = burst(records)
    later["offset"] = time_of(earlier) - 1 - later["before"]


def overshoot(records):
    behind, ahead, *_ = burst(records)
    shift([behind], -20000, status=HOLDOVER, error=10**7)
    shift([ahead], 251, status=HOLDOVER, error=10**7)


def hold(records):
    """Stops the clock for the pause between two bursts."""
    now = [each for each in records if each["kind"] == NOW and each["status"] == SYNCED]
    earlier, later = next((a, b) for a, b in zip(now, now[1:]) if b["before"] - a["before"] > 10**6)
    later.update(offset=time_of(earlier) - later["before"], status=HOLDOVER, error=10**10)


def on_time(late_ns, max_error=10**6):
    def doctor(records):
        fired = first(records, kind=WAIT, status=SYNCED)
        fired.update(deadline=time_of(fired) - late_ns, tolerance=100, max_error=max_error, result=0)

    return doctor


def promises(records):
    """Two answers of cotime_synced_until, the second from before the first ran out."""
    answers = [each for each in records if each["kind"] == PROMISE and each["status"] == SYNCED]
    return next((a, b) for a, b in zip(answers, answers[1:]) if time_of(b) < a["deadline"] - 1)


def bring_promise_forward(records):
    earlier, later = promises(records)
    later["deadline"] = earlier["deadline"] - 1


def leave_before_promised(records):
    promises(records)[-1]["status"] = HOLDOVER


def leap_ahead(records):
    shift((each for each in records if (each["kind"], each["error"]) == (NOW, UNBOUNDED)), 10**9)


def hold_over(since, until):
    def doctor(records):
        for each in records:
            if each["kind"] == NOW and each["status"] == SYNCED and since < each["second"] < until:
                each["status"] = HOLDOVER

    return doctor


def keep_disruptions(records):
    for each in records:
        each["disruptions"] = 0


# The promise, which of guest 0's files to doctor, and how.
READINGS = [
    ("never_backwards", "first", step_back),
    ("never_backwards", "first", lambda records: (r := burst(records)[0]).update(floor=time_of(r) + 1)),
    ("synced_within_1us", "first", lambda records: just_outside(burst(records)[0])),
    ("synced_within_1us", "first", lambda records: burst(records)[0].update(error=1001)),
    ("holdover_honest", "first", lambda records: shift(burst(records)[:1], -5001, status=1, error=5000)),
    ("rate_500ppm", "first", lambda records: shift(burst(records)[3:], 900, error=1000)),
    ("half_speed", "first", hold),
    ("no_step", "first", lambda records: shift(burst(records)[:3], -10**6, status=1, error=10**7)),
    ("no_overshoot", "first", overshoot),
    ("fields", "first", lambda records: burst(records)[1].update(epoch=1)),
    ("no_leap_ahead", "*", leap_ahead),
    ("stamps", "first", misplace(STAMP)),
    ("utc", "first", misplace(UTC)),
    ("utc", "first", lambda records: first(records, kind=UTC).update(status=SYNCED, error=10**9, result=0)),
    ("late_utc", "first", misplace(LATE_UTC)),
    ("from_utc", "first", misplace(FROM_UTC)),
    ("synced_until", "first", bring_promise_forward),
    ("synced_until", "first", leave_before_promised),
    ("watch", "watcher", lambda records: first(records, kind=WATCH).update(result=-1)),
    ("watch", "watcher", lambda records: first(records, kind=TIMER).update(deadline=2 * 10**9)),
    ("waits", "actuator", on_time(-1)),
    ("waits", "actuator", on_time(101)),
    ("waits", "actuator", on_time(0, max_error=1)),
    ("recovery_3s", "first", hold_over(11, 14.2)),
    ("ride_through", "first", hold_over(3.1, 3.3)),
    ("disruptions_rise", "*", keep_disruptions),
]

# The promise, and a change to the last record that `show` printed.
CALLS = [
    ("calibration_durable", lambda record: {"version": 1}),
    ("calibration_durable", lambda record: {"asymmetry_ns": record["asymmetry_ns"] + 1}),
    ("calibration_used", lambda record: {"started_from": 0}),
]


def broken_in(folder):
    result = verdict.judge(PREFIX / "tests/audit-inspector", folder)
    return {breach["promise"] for breach in result["breaches"]}


@pytest.fixture
def copy(recorded, tmp_path):
    return shutil.copytree(recorded[0], tmp_path / "copy")


def rewrite(folder, thread, doctor):
    start_ns = json.loads((folder / "faults.json").read_text())["start_ns"]
    for file in folder.glob(f"guest-0/*-{thread}.rec"):
        records = [{**each, "second": (each["before"] - start_ns) / 1e9} for each in read_records(file)]
        doctor(records)
        write_records(file, records)


@pytest.mark.parametrize("promise, thread, doctor", READINGS)
def test_a_doctored_reading_is_caught(copy, promise, thread, doctor):
    rewrite(copy, thread, doctor)
    assert promise in broken_in(copy)


def retell(folder, setup, *events):
    """Changes guest 0's set-up in the record of faults. Each event replaces any that starts with it."""
    faults = json.loads((folder / "faults.json").read_text())
    starts = {event["at"] for event in events}
    faults["event"] = [*(event for event in faults["event"] if event.get("at") not in starts), *events]
    faults["group"] = [*faults.get("group", []), {"guests": "0", **setup}]
    (folder / "faults.json").write_text(json.dumps(faults))


def outage(at, until):
    return {"kind": "kill", "process": "host", "at": at, "until": until}


def test_a_reader_that_never_opens_the_clock_is_caught(copy):
    rewrite(copy, "sandboxed-a", list.clear)
    assert "recovery_3s" in broken_in(copy)


def test_a_bound_that_nobody_vouched_for_is_caught(copy):
    retell(copy, {"pauses_are_marked": False})
    assert "unvouched_is_unbounded" in broken_in(copy)


def test_synced_that_goes_unchecked_for_too_long_is_caught(copy):
    retell(copy, {"max_unchecked_s": 1}, outage(12, 14.5))
    assert "max_unchecked" in broken_in(copy)


def test_a_shared_oscillator_that_gives_up_early_is_caught(copy):
    retell(copy, {"oscillator": "shared"}, outage(13.5, 14.9))
    rewrite(copy, "first", hold_over(14, 14.5))
    assert "shared_ride_through" in broken_in(copy)


@pytest.mark.parametrize("since, caught", [(3.2, True), (3.31, False)])
def test_a_pause_after_an_outage_excuses_only_what_follows_it(copy, since, caught):
    retell(copy, {}, outage(3, 3.1), {"kind": "pause", "guests": "0", "at": 3.3, "until": 3.31})
    rewrite(copy, "*", hold_over(since, 3.45))
    assert ("ride_through" in broken_in(copy)) == caught


def test_rewriting_alone_changes_nothing(recorded, copy):
    for file in copy.glob("guest-0/*-first.rec"):
        write_records(file, list(read_records(file)))
    assert verdict.judge(PREFIX / "tests/audit-inspector", copy)["checked"] == recorded[1]["checked"]
    assert broken_in(copy) == {breach["promise"] for breach in recorded[1]["breaches"]}


@pytest.mark.parametrize("promise, change", CALLS)
def test_a_doctored_calibration_is_caught(copy, promise, change):
    file = copy / "guest-0/calibration"
    calls = [line.split(" ", 4) for line in file.read_text().splitlines()]
    save = [call for call in calls if call[0] == "save" and call[3] == "0"][-1]
    record = json.loads(save[4])
    show = ["show", save[2], save[2], "0", json.dumps({**record, **change(record)})]
    file.write_text("".join(" ".join(call) + "\n" for call in [*calls[:calls.index(save) + 1], show]))
    assert promise in broken_in(copy)


def test_a_doctored_capture_is_caught(copy):
    """Rounds in step, after the daemon's first restart."""
    faults = json.loads((copy / "faults.json").read_text())
    start_ns = faults["start_ns"] + 3_250_000_000
    (copy / "faults.json").write_text(json.dumps({**faults, "host_mode": "poll"}))
    for guest in range(3):
        times = (start_ns + n * 7_812_500 + k * 210_000 for n in range(40) for k in range(5))
        frames = (struct.pack("<4I14xB", *divmod(time, 10**9), 15, 15, 1) for time in times)
        (copy / f"guest-{guest}/0.pcap").write_bytes(bytes(24) + b"".join(frames))
    assert broken_in(copy) >= {"no_herd", "rounds_spread"}
