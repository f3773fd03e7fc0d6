"""The independent check of a full host under ordinary faults, with the programs as their units start them."""

import os

import pytest
from evidence import scratch_folder
from live_runs import assert_held, run
from prerequisites import require_root

import audit

GUESTS = min(24, 3 * len(os.sched_getaffinity(0)))  # A smaller machine gets as many for each core.


@pytest.fixture
def records():
    with scratch_folder("/dev/shm") as folder:  # Readers would wait for a disk.
        yield folder


def test_every_promise_holds_on_a_full_host(tmp_path, records):
    require_root()
    text = (audit.HERE / "release/ordinary-24.toml").read_text()
    text = text.replace("guests = 24", f"guests = {GUESTS}").replace("12-23", f"{GUESTS // 2}-{GUESTS - 1}")
    (tmp_path / "host.toml").write_text(text)
    result = run(tmp_path / "host.toml", records / "run", True, True, words=["--seed", 1])
    assert_held(result)
    assert set(result["checked"]) >= {"synced_within_1us", "recovery_3s", "calibration_durable", "audit_good",
                                      "signs_of_life", "run_clock", "source_true", "marker_seen"}
