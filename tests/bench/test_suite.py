"""The benchmark suite runs, and cannot pass a figure that it should not."""

import json
import os
import subprocess
import sys
import tomllib

import pytest

from figures import Figure
from rig import SOURCE
from samples import judge_samples
from simulation import with_top_level


def bench(out, *rows):
    return subprocess.run([sys.executable, "-B", SOURCE / "bench/suite/main.py", "--out", out,
                           "--prefix", os.environ["COTIME_PREFIX"], *rows], capture_output=True, text=True)


def test_a_case_runs_both_simulated_and_by_hand(tmp_path):
    run = bench(tmp_path, "scale/1")
    assert run.returncode == 0, run.stdout + run.stderr
    cases = json.loads((tmp_path / "bench.json").read_text())["cases"]
    assert list(cases) == ["scale/1"]
    assert cases["scale/1"]["raw"]["simulation"]["held"]
    assert cases["scale/1"]["raw"]["readings_by_hand"] > 0
    assert all(figure["value"] is not None for figure in cases["scale/1"]["figures"])


def test_an_unknown_row_is_refused_by_name(tmp_path):
    run = bench(tmp_path, "scal")
    assert run.returncode == 2 and "no row scal" in run.stderr


def test_a_figure_that_is_missing_misses_its_target():
    assert [Figure("", value, target=100).met for value in (100, 101, None)] == [True, False, False]


@pytest.mark.parametrize("line, broken", [("0 2 -330 30 300\n", False), ("0 2 -332 30 300\n", True),
                                          ("0 2 0 30 1001\n", True), ("0 1 9000 30 5000\n", True)])
def test_a_reading_outside_its_bound_is_caught(line, broken):
    assert bool(judge_samples(["0 2 10 30 300\n", line, "0 2 99999"], 1).broken) == broken


def test_a_guest_that_never_syncs_is_caught():
    assert judge_samples(["0 2 10 30 300\n", "1 1 10 30 3000\n"], 2).broken


def test_only_top_level_keys_are_varied():
    text = 'guests = 8\ntransport = "ring"\n\n[[event]]\nguests = "0-3"\n'
    varied = with_top_level(text, {"guests": 24, "transport": None, "host_mode": "poll"})
    assert tomllib.loads(varied) == {"guests": 24, "host_mode": "poll", "event": [{"guests": "0-3"}]}
