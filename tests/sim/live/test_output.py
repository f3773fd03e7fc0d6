"""What `cotime sim` leaves for the program that ran it."""

import json
import subprocess

import pytest
from rig import PREFIX


@pytest.fixture
def simulate(tmp_path):
    def simulate(out, seconds, *flags):
        (tmp_path / "scenario.toml").write_text(f"seconds = {seconds}\nguests = 1\nseed = 1\n")
        command = [PREFIX / "bin/cotime", "sim", tmp_path / "scenario.toml", "--out", tmp_path / out, *flags]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    return simulate


def test_an_app_that_fails_late_with_the_shells_code_fails_the_run(simulate, tmp_path):
    assert simulate("other", 3, "--app", "exit 5").returncode == 1
    result = simulate("shell", 10, "--app", "sleep 2; exit 127")
    assert result.returncode == 1
    assert (tmp_path / "shell/report.json").exists()


def test_json_is_one_line(simulate):
    output = simulate("out", 2, "--virtual", "--json").stdout
    assert "held" in json.loads(output)
    assert output.count("\n") == 1
