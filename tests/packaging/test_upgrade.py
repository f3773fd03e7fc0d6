"""Replacing the daemon or an agent under a running application."""

import shutil
import signal
import struct
import time

import pytest

from rig import WITNESS, Witness, agent_command, cotime, daemon_command, run, wait_for

VERSION_OFFSET = 8  # In every version of the regions and of the clock page.


def set_version(file, version):
    with file.open("r+b") as opened:
        opened.seek(VERSION_OFFSET)
        opened.write(struct.pack("<Q", version))


@pytest.mark.parametrize("replaced", ["cotime-host", "cotime-guest"])
def test_replacing_a_program_causes_no_dropout(replaced, regions, start, tmp_path):
    commands = {command[0].name: command
                for command in (daemon_command(regions, tmp_path), agent_command(regions, tmp_path))}
    running = {name: start(command) for name, command in commands.items()}
    wait_for((tmp_path / "clock.sock").exists, 10, "agent")
    witness = Witness(start, "local", tmp_path / "clock")
    wait_for(lambda: witness.watch(0.1)["synced"], 10, "SYNCED")
    time.sleep(3)

    disruptions = witness.tally()["disruptions"]
    for release in range(3):
        program, *arguments = commands[replaced]
        newer = shutil.copy(program, tmp_path / f"{replaced}-{release}")
        running[replaced].send_signal(signal.SIGTERM)
        assert running[replaced].wait() == 0
        running[replaced] = start([newer, *arguments])
        time.sleep(2)
    tally = witness.tally()
    assert tally["synced"] == tally["readings"] > 1000, tally
    assert tally["disruptions"] == disruptions


def test_a_region_of_another_version_is_refused_by_name(regions, start, tmp_path):
    cotime("provision", "press", "--regions", regions)
    set_version(regions / "guest-press", 99)
    refusals = [run(*agent_command(regions, tmp_path), expect=2, timeout=10).stderr,
                cotime("mark", "press", "--regions", regions, expect=2).stderr,
                cotime("provision", "press", "--regions", regions, expect=2).stderr]
    with (tmp_path / "log").open("w") as log:
        daemon = start(daemon_command(regions, tmp_path), stderr=log)
    wait_for(lambda: "version 99" in (tmp_path / "log").read_text(), 10, "complaint from the daemon")
    assert daemon.poll() is None, "one guest's region must not stop the daemon"
    for refusal in [*refusals, (tmp_path / "log").read_text()]:
        assert "guest-press has region version 99" in refusal and "speaks region version 2" in refusal


def test_a_page_of_another_version_is_refused_by_name(regions, start, tmp_path):
    page = tmp_path / "clock"
    agent = start(agent_command(regions, tmp_path))
    wait_for(page.exists, 10, "clock page")
    agent.kill()
    agent.wait()
    set_version(page, 99)
    before = page.read_bytes()
    assert "version" in run(WITNESS, "local", page, expect=3, timeout=10).stderr
    refusal = run(*agent_command(regions, tmp_path), expect=2, timeout=10).stderr
    assert str(page) in refusal and "version 99" in refusal
    assert page.read_bytes() == before, "applications of that version may still be reading it"
