"""What 0.3.0 left behind. The fixture holds the state folders of its daemon and agent, after a marked pause
and one `cotime calibration save`. Those of 0.4.0 and 0.5.0 hold the event logs of the same history."""

import json
import shutil
from pathlib import Path

import pytest

from rig import agent_command, cotime, daemon_command, wait_for

STORED = Path(__file__).parent / "fixtures/stored-by-0.3.0"
SAVED = {"version": 2, "frequency_ppb": 55.62006370050894, "asymmetry_ns": 0}


@pytest.mark.parametrize("kept", [("host", "guest"), ("host",), ("guest",)], ids="_and_".join)
def test_its_calibration_is_used_from_either_copy(kept, regions, start, tmp_path):
    def shown():
        return json.loads(cotime("calibration", "show", "--clock", tmp_path / "clock", "--json").stdout)

    for machine in kept:
        shutil.copytree(STORED / machine, tmp_path / machine)
    start([*daemon_command(regions, tmp_path), "--identity", "old-host"])
    wait_for((regions / "ring").exists, 10, "daemon")
    start([*agent_command(regions, tmp_path), "--identity", "old-guest", "--oscillator", "own"])
    wait_for((tmp_path / "clock.sock").exists, 10, "agent")
    record = wait_for(lambda: (found := shown()).get("version") and found, 20, "calibration")
    assert SAVED.items() <= record.items(), record
    if len(kept) == 2:
        assert record["notes"] == []
    if "guest" in kept:
        wait_for(lambda: shown()["started_from"] == SAVED["version"], 20, "use of the calibration")


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0"])
@pytest.mark.parametrize("machine, causes", [
    ("host", ["marker", "agent_silent"]),
    ("guest", ["agent_started", "clock_set", "bound_proved", "marker", "bound_proved"])])
def test_its_event_logs_are_read_whole(release, machine, causes, tmp_path):
    folder = shutil.copytree(STORED.with_name(f"stored-by-{release}") / machine, tmp_path / machine)
    listed = json.loads(cotime("events", "--state", folder, "--last", 0, "--json").stdout)
    assert [event["cause"] for event in listed] == causes
    period = cotime("events", "--state", folder, "--since", "2020-01-01", "--until", "2100-01-01", "--json",
                    expect=3)
    assert json.loads(period.stdout) == listed
