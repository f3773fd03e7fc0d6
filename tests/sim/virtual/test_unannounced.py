"""How long and how far readings are wrong after a failure that nobody announces, in virtual time.

Run as a program, it prints what it measures. With COTIME_PREFIX at 0.2.0, name `old`.
"""

import json
import sys
import tempfile
from itertools import product
from pathlib import Path

import pytest
from test_fleet import sim, written

MS, S = 10**6, 10**9
GUESTS = {"shared": "oscillator = 'shared', sync_hz = 'auto'", "own": "sync_hz = 128"}
OLD_GUESTS = "sync_hz = 128"
# Each comes just after a round, a second into the outage if there is one.
FAILURES = {
    "jump": "kind = 'pause', until = 61.0021, counter = 'running', jump_ns = 1e6, marker = false",
    "freeze": "kind = 'pause', until = 61.003, counter = 'frozen', marker = false",
    "source": "kind = 'frequency', step_ppm = 3",
    "wander": "kind = 'frequency', until = 120, ramp_ppm_per_s = 0.05",
}


def wrongness(folder, guests, failure, daemon_dead):
    """Of the worst of 80 guests: how long and how far outside its bound, and how long it stayed SYNCED."""
    outage = ", {kind = 'kill', process = 'host', at = 60, until = 120}" * daemon_dead
    text = (f"seconds = 125\nguests = 8\ngroup = [{{{guests}}}]\n"
            f"event = [{{at = 61.002, {FAILURES[failure]}}}{outage}]\n")
    result = sim(written(folder, text), "--virtual", "--hosts", 10, "--seed", 1, "--out", folder)
    assert result.returncode in (0, 1), result.stderr
    report = json.loads((folder / "report.json").read_text())
    assert report["promises"]["never_backwards"]["held"]
    keys = "wrong_for_ns", "worst_excess_ns", "detected_after_ns"
    return [max((each[key] or 0 for each in report["broken_assumptions"]), default=0) for key in keys]


@pytest.mark.parametrize(("oscillator", "failure", "longest", "furthest"), [
    ("shared", "jump", 130 * MS, 1.001 * MS), ("own", "jump", 9 * MS, 1.001 * MS),
    # A guest that has lost a millisecond misses its window, and makes the round up 8 ms later.
    ("shared", "freeze", 138 * MS, 1.001 * MS), ("own", "freeze", 17 * MS, 1.001 * MS),
    ("shared", "source", S, 1000), ("own", "source", S, 1000),
    ("shared", "wander", 5 * S, 1000), ("own", "wander", 0, 0)])
def test_with_the_daemon_up_the_next_exchanges_end_it(tmp_path, oscillator, failure, longest, furthest):
    lasted, excess, _ = wrongness(tmp_path, GUESTS[oscillator], failure, False)
    assert lasted <= longest
    assert excess <= furthest


@pytest.mark.parametrize(("failure", "furthest"),
                         [("jump", 1.001 * MS), ("source", 100_000), ("wander", 25_000)])
def test_with_the_daemon_dead_a_shared_oscillator_is_trusted_for_30_s(tmp_path, failure, furthest):
    _, excess, synced_for = wrongness(tmp_path, GUESTS["shared"], failure, True)
    assert 0 < excess <= furthest
    assert synced_for <= 29 * S


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        for name, guests in ({"0.2.0": OLD_GUESTS} if "old" in sys.argv else GUESTS).items():
            for failure, dead in product(FAILURES, (False, True)):
                lasted, excess, synced_for = wrongness(Path(scratch), guests, failure, dead)
                print(f"{name:7}{failure:7} daemon {'dead' if dead else 'up  '} wrong {lasted / S:7.3f} s,"
                      f" by {excess:8} ns; SYNCED for {synced_for / S:7.3f} s")
