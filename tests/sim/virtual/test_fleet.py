"""Fixed-seed slices of `cotime sim --virtual`."""

import json
import os
import subprocess
from pathlib import Path

import pytest

COTIME = Path(os.environ["COTIME_PREFIX"]) / "bin" / "cotime"
SCENARIOS = Path(__file__).parents[3] / "scenarios"
WITHOUT_DROPOUTS = [
    *(SCENARIOS / f"{name}.toml" for name in ("ferrowind", "hidden-asymmetry", "demo", "actuators")),
    SCENARIOS / "cases/lopsided-resume.toml",
    *sorted(SCENARIOS.glob("dropouts/*.toml")),
    *sorted(file for file in SCENARIOS.glob("isolation/*.toml") if file.stem != "ring-alone"),
]


def sim(*arguments):
    return subprocess.run([COTIME, "sim", *map(str, arguments)], capture_output=True, text=True)


def run_virtual(scenario, out, *arguments):
    result = sim(scenario, "--virtual", "--out", out, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "VIRTUAL" in result.stdout
    return json.loads((out / "report.json").read_text())


def written(folder, text):
    (folder / "scenario.toml").write_text(text)
    return folder / "scenario.toml"


@pytest.mark.parametrize("mode", ["poll", "windows"])
@pytest.mark.parametrize("transport", ["ring", "lane", "both"])
def test_random_faults_break_no_promise(tmp_path, transport, mode):
    text = f"seconds = 120\nguests = 8\ntransport = '{transport}'\nhost_mode = '{mode}'\n"
    scenario = written(tmp_path, text)
    report = run_virtual(scenario, tmp_path, "--random-faults", "--hosts", 16, "--seed", 1)
    assert len(report["each_host"]) == 16
    assert report["broken_assumptions"] == []
    assert report["promises"]["recovery_3s"]["checked"] > 500


@pytest.mark.parametrize("scenario", WITHOUT_DROPOUTS, ids=lambda file: file.stem)
def test_no_dropout_in_the_shipped_scenarios(tmp_path, scenario):
    report = run_virtual(scenario, tmp_path, "--hosts", 8, "--seed", 1)
    assert report["worst"]["dropouts"]["value"] == 0


def test_no_dropout_when_half_of_a_full_host_resumes_at_once(tmp_path):
    events = """seconds = 9
guests = 256
group = [{guests = "0-3", sync_hz = 32}, {guests = "4-5", sync_hz = 512}]
event = [
  {kind = "stall", share = 0.001, ms = [2, 8]},
  {kind = "kill", process = "host", at = 4, until = 4.2},
  {kind = "pause", guests = "0-127", counter = "frozen", at = 6, until = 7},
]"""
    assert run_virtual(written(tmp_path, events), tmp_path, "--seed", 1)["worst"]["dropouts"]["value"] == 0


def test_a_printed_schedule_replays_one_host_of_a_fleet(tmp_path):
    base = written(tmp_path, "seconds = 20\nguests = 3\n")
    fleet = run_virtual(base, tmp_path, "--random-faults", "--hosts", 3, "--seed", 5)
    seed = fleet["worst_host_seed"]
    printed = sim(base, "--random-faults", "--print-scenario", "--seed", seed).stdout
    assert run_virtual(written(tmp_path, printed), tmp_path, "--seed", seed)["guests"] == fleet["guests"]


def test_a_run_too_large_for_memory_is_refused_at_once(tmp_path):
    result = sim(written(tmp_path, "seconds = 86400\nguests = 1024\n"), "--virtual", "--out", tmp_path)
    assert result.returncode == 2
    assert "the limit is" in result.stderr


@pytest.mark.parametrize("counter", ["frozen", "running"])
def test_recovers_from_a_pause_of_15_hours(tmp_path, counter):
    pause = f"[[event]]\nkind = 'pause'\ncounter = '{counter}'\nat = 10\nuntil = 54010\n"
    report = run_virtual(written(tmp_path, f"seconds = 54020\nguests = 2\n{pause}"), tmp_path, "--seed", 1)
    assert [recovery["after"] for recovery in report["guests"][0]["recoveries"]] == ["boot", "pause"]
