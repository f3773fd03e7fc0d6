"""What earlier releases stored opens whole. fixtures/README.md says how each sample was made."""

import json
import os
import shutil
from datetime import UTC, datetime

import pytest

from rig import PREFIX, SOURCE, agent_command, cotime, daemon_command, run, wait_for

FIXTURES = SOURCE / "tests/packaging/fixtures"
STORED = FIXTURES / "stored-by-0.3.0"
SAVED = {"version": 2, "frequency_ppb": 55.62006370050894, "asymmetry_ns": 0}


@pytest.mark.parametrize("kept", [("host", "guest"), ("host",), ("guest",)], ids="_and_".join)
def test_a_calibration_of_0_3_0_is_used_from_either_copy(kept, regions, start, tmp_path):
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


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"])
@pytest.mark.parametrize("machine", ["host", "guest"])
def test_every_field_of_every_line_of_an_event_log_is_listed(release, machine, tmp_path):
    folder = shutil.copytree(FIXTURES / f"stored-by-{release}" / machine, tmp_path / machine)
    [log] = folder.rglob("events.jsonl")
    lines = [json.loads(line) for line in log.read_text().splitlines() if line]
    if machine == "host":  # A dropout's last line counts, and its own date is not listed.
        lines = list({line["number"]: line | {"logged_utc_ns": None} for line in lines}.values())
    assert "marker" in [line["cause"] for line in lines]
    listed = json.loads(cotime("events", "--state", folder, "--last", 0, "--json").stdout)
    for event, line in zip(listed, lines, strict=True):
        assert {key: event.get(key) for key in line} == line
    period = cotime("events", "--state", folder, "--since", "2020-01-01", "--until", "2100-01-01", "--json",
                    expect=3)
    assert json.loads(period.stdout) == listed


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0", "0.8.0"])
@pytest.mark.parametrize("machine", ["host", "guest"])
def test_the_records_and_the_roll_give_the_audit_that_their_own_release_gave(release, machine, tmp_path):
    def moment(key):
        return datetime.fromtimestamp(expected[key] // 10**9, UTC).strftime("%FT%TZ")

    stored = FIXTURES / f"stored-by-{release}"
    expected = json.loads((stored / f"audit-of-{machine}.json").read_text())
    later = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UTC": f"{2 * 10**18} 0"}
    folder = shutil.copytree(stored / machine, tmp_path / machine)
    window = "--since", moment("since_utc_ns"), "--until", moment("until_utc_ns")
    answer = json.loads(run(PREFIX / "bin/cotime", "audit", *window, "--state", folder, "--json", expect=1,
                            env=os.environ | later).stdout)
    assert {key: answer[key] for key in expected} == expected
