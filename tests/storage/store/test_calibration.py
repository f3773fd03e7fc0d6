"""Calibration as an outsider sees it: the real daemon, agents and tool."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from rig import wait_for

BIN = Path(os.environ["COTIME_PREFIX"]) / "bin"
VALUES = ("version", "frequency_ppb", "asymmetry_ns")


class Machine:
    def __init__(self, folder):
        self.folder = folder
        self.running = {}

    def start(self, name, identity=None):
        common = ["--regions", self.folder / "regions", "--state", self.folder / name]
        common += ["--identity", identity or name]
        if name == "host":
            command = [BIN / "cotime-host", *common, "--metrics", "off"]
        else:
            clock = self.folder / f"{name}.clock"
            command = [BIN / "cotime-guest", *common, "--name", name, "--clock", clock]
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(command, stderr=log)

    def kill(self, *names):
        for name in names or list(self.running):
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def lose_memory(self):
        self.kill()
        shutil.rmtree(self.folder / "regions")

    def run(self, verb, name="a", flags=("--json",)):
        environment = {**os.environ, "COTIME_CLOCK": str(self.folder / f"{name}.clock")}
        command = [BIN / "cotime", "calibration", verb, *flags]
        deadline = time.monotonic() + 10
        while True:
            result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
            starting = "no answer from the agent" in result.stderr
            if not (starting and name in self.running and time.monotonic() < deadline):
                return result
            time.sleep(0.02)

    def record(self, verb, name="a"):
        result = self.run(verb, name)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)


@pytest.fixture
def machine(tmp_path):
    machine = Machine(tmp_path)
    yield machine
    machine.kill()


def assert_kept(shown, saved):
    """The new agent may have saved by itself, which gives a later version whatever it found."""
    assert shown["version"] >= shown["started_from"] >= saved["version"]
    assert shown["version"] > saved["version"] or all(shown[key] == saved[key] for key in VALUES)


@pytest.mark.parametrize("under_systemd", [False, True])
def test_a_save_outlasts_kills_and_is_used(machine, monkeypatch, under_systemd):
    if under_systemd:  # Child processes then do the writing.
        monkeypatch.setenv("NOTIFY_SOCKET", "")
    machine.start("host")
    machine.start("a")
    assert machine.run("show").returncode == 1
    saved = machine.record("save")
    assert abs(saved["frequency_ppb"]) < 2000  # The guest's counter is the reference's own.
    machine.lose_memory()
    machine.start("a")
    machine.start("host")
    shown = machine.record("show")
    assert_kept(shown, saved)
    assert machine.record("save")["version"] > shown["version"]
    assert "host's copy   ok" in machine.run("show", flags=()).stdout


@pytest.mark.parametrize("damage", ["wiped", "garbage", "rolled_back"])
@pytest.mark.parametrize(("first", "second"), [("a", "host"), ("host", "a")])
def test_each_disk_in_turn_is_repaired_from_the_other(machine, damage, first, second):
    machine.start("host")
    machine.start("a")
    machine.record("save")
    for side in (first, second):
        shutil.copytree(machine.folder / side, machine.folder / f"{side}.old")
    saved = machine.record("save")

    for side in (first, second):
        machine.lose_memory()
        state = machine.folder / side
        shutil.rmtree(state)
        if damage != "wiped":
            shutil.copytree(machine.folder / f"{side}.old", state)
        if damage == "garbage":
            for file in state.glob("calibration*"):
                file.write_bytes(b"\xa5" * 3000)
        machine.start("host")
        machine.start("a")
        deadline = time.monotonic() + 10
        while True:
            shown = machine.record("show")
            assert_kept(shown, saved)
            if shown["guest_copy"] == shown["host_copy"] == "ok":
                break
            assert time.monotonic() < deadline, shown
        expected = "the host's copy lacked" if side == "host" else "caught up"
        assert any(expected in note for note in shown["notes"])
        log = machine.folder / f"{side}.log"  # A thread of its own writes it.
        wait_for(lambda: "calibration: the" in log.read_text(), 10, "line in the log")


def test_an_old_copy_is_not_shown_while_the_newer_cannot_be_read(machine):
    machine.start("host")
    machine.start("a")
    machine.record("save")
    shutil.copytree(machine.folder / "a", machine.folder / "old")
    saved = machine.record("save")
    machine.lose_memory()
    shutil.copytree(machine.folder / "old", machine.folder / "a", dirs_exist_ok=True)
    machine.start("a")
    for verb in ("show", "save"):
        result = machine.run(verb)
        assert (result.returncode, result.stdout) == (3, "")
        assert "the daemon does not answer" in result.stderr
    machine.start("host")
    assert_kept(machine.record("show"), saved)


def test_a_newcomer_with_the_same_name_and_disk_inherits_nothing(machine):
    machine.start("host")
    machine.start("a")
    for _ in range(5):
        saved = machine.record("save")
    machine.kill("a")
    machine.start("a", identity="another")
    shown = machine.run("show")
    assert shown.returncode == 1 or json.loads(shown.stdout)["version"] > saved["version"]
    first = machine.record("save")
    assert first["started_from"] == 0


def test_an_unusable_state_folder_stops_saves_but_not_the_programs(machine):
    (machine.folder / "host").write_text("a file")
    machine.start("host")
    machine.start("a")
    result = machine.run("save")
    assert (result.returncode, result.stdout) == (3, "")
    assert "not saved: the host's disk is failing" in result.stderr
    (machine.folder / "host").unlink()
    machine.record("save")


def test_without_an_agent_the_tool_cannot_run(machine):
    result = machine.run("show")
    assert result.returncode == 3
    assert "a.clock.sock" in result.stderr
