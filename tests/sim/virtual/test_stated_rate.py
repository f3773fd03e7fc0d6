"""Shared guests whose rate the simulated hypervisor states, in virtual time."""

import json
import subprocess

import pytest
from rig import PREFIX

SHARED = """guests = 24
group = [{oscillator = "shared", sync_hz = "auto"}]
"""


def worst_of(folder, text, *options, hosts=10):
    (folder / "scenario.toml").write_text(text)
    subprocess.run([PREFIX / "bin/cotime", "sim", folder / "scenario.toml", "--virtual", *options,
                    "--hosts", str(hosts), "--seed", "1", "--out", folder], check=True)
    report = json.loads((folder / "report.json").read_text())
    assert report["broken_assumptions"] == []
    return {key: worst["value"] for key, worst in report["worst"].items() if worst}


@pytest.mark.parametrize("counter, step_ppm",
                         [("frozen", 0), ("frozen", 50), ("frozen", -50), ("running", 50)])
def test_settled_guests_are_back_50_ms_after_a_marked_pause(tmp_path, counter, step_ppm):
    worst = worst_of(tmp_path, SHARED + f"""seconds = 7
event = [{{kind = "pause", counter = "{counter}", at = 5, until = 6, jump_ns = 1, step_ppm = {step_ppm}}}]""")
    assert max(worst["recovery_ns"], worst["boot_recovery_ns"]) <= 50e6
    assert worst["error_worst_ns"] < 250 and worst["dropouts"] == 0


def test_guests_ride_out_25_s_with_no_daemon_a_second_after_a_boot_and_after_a_move(tmp_path):
    worst = worst_of(tmp_path, SHARED + """seconds = 56
event = [{kind = "kill", process = "host", at = 1.05, until = 26.05},
         {kind = "pause", counter = "frozen", step_ppm = 50, at = 27, until = 28},
         {kind = "kill", process = "host", at = 29.05, until = 54.05}]""", hosts=3)
    assert worst["dropouts"] == 0 and worst["error_worst_ns"] < 250


def test_an_early_entry_on_a_drawn_path_brings_no_overshoot_and_no_dropout(tmp_path):
    """Many of these paths are lopsided and noisy, so that a dozen rounds give a poor estimate."""
    text = 'seconds = 25\nguests = 4\n[[group]]\noscillator = "shared"\n'
    worst = worst_of(tmp_path, text, "--random-paths", hosts=200)
    assert worst["overshoot_ns"] <= 250 and worst["dropouts"] == 0
