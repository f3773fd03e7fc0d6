"""What 0.3.0 left behind. The fixture holds the state folders of its daemon and agent, after a marked pause
and one `cotime calibration save`. Those of 0.4.0 and 0.5.0 hold the event logs of the same history."""

import json
import re
import shutil
from pathlib import Path

import pytest

from rig import SOURCE, agent_command, cotime, daemon_command, run, wait_for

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


@pytest.mark.parametrize("machine", ["host", "guest"])
@pytest.mark.parametrize("by", ["the_manual", "the_package"])
def test_the_way_back_restores_a_deleted_file_of_settings(tmp_path, machine, by):
    """0.3.0 does not start without it. Later packages lack it, but dpkg goes on listing it as theirs."""
    settings = f"etc/cotime/{machine}.toml"
    root = tmp_path / "root"

    def install(version, *options):
        tree = tmp_path / version
        (tree / "DEBIAN").mkdir(parents=True, exist_ok=True)
        (tree / "DEBIAN").chmod(0o755)
        (tree / settings).parent.mkdir(parents=True, exist_ok=True)
        (tree / "DEBIAN/control").write_text(f"Package: cotime-host\nVersion: {version}\nArchitecture: all\n"
                                             "Maintainer: none\nDescription: its settings alone\n")
        if version == "0.3.0":
            (tree / settings).touch()
            (tree / "DEBIAN/conffiles").write_text(f"/{settings}\n")
        elif by == "the_package":
            shutil.copy(SOURCE / f"debian/cotime-{machine}.prerm", tree / "DEBIAN/prerm")
        run("dpkg-deb", "-Znone", "--build", tree, tmp_path / "package.deb")
        run("dpkg", f"--root={root}", "--log=/dev/null", "--force-not-root", "--force-bad-path", *options,
            "--force-script-chrootless", "--install", tmp_path / "package.deb")

    (root / "var/lib/dpkg").mkdir(parents=True)
    install("0.3.0")
    install("0.4.0")
    (root / settings).unlink()
    [command] = re.findall(r"apt install .*0\.3\.0.*", (SOURCE / "docs/rollout.md").read_text())
    options = re.findall(r"Dpkg::Options::=(\S+)", command) if by == "the_manual" else ["--force-confold"]
    install("0.3.0", *options)
    assert (root / settings).exists()
