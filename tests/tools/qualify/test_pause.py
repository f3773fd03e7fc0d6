"""A process shares the host's TSC, so a pause leaves its counter alone."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from qualifying import qualify
from rig import PREFIX, cotime, wait_for


def state_of(process):
    return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0]


@pytest.fixture
def pausing(plant):
    plant.start_daemon()
    plant.boot("press")
    pid = plant.agents["press"].pid
    return ["--regions", plant.regions, "--guest", "press",
            "--pause", f"kill -STOP {pid}", "--resume", f"kill -CONT {pid}"]


def test_a_guest_is_paused_and_marked_and_its_counter_runs_on(plant, pausing):
    pause = qualify(*pausing)["measured"]["pause"]
    assert pause["counter"] == "ran_on" and pause["paused_ns"] >= 2e9
    assert plant.hosts_log("press")[-1]["cause"] == "marker"


def test_a_guest_that_only_a_short_pause_leaves_in_holdover_fails(plant, pausing):
    """As a VM whose kernel compares its TSC with kvm-clock. Here the second resumption stops the daemon."""
    once = plant.folder / "once"
    pausing[-1] = f"[ ! -e {once} ] || kill -STOP {plant.daemon.pid}; touch {once}; {pausing[-1]}"
    pause = qualify(*pausing, expect=1)["measured"]["pause"]
    assert (pause["recovered"], pause["recovered_from_short"]) == (True, False)


def test_an_interrupt_does_not_leave_the_guest_paused(plant, pausing):
    run = plant.start(PREFIX / "bin/cotime", "qualify", "--seconds", 3, *pausing, stderr=subprocess.DEVNULL)
    wait_for(lambda: state_of(plant.agents["press"]) == "T", 20, "pause")
    run.send_signal(signal.SIGINT)
    assert run.wait(timeout=10) == 3
    assert state_of(plant.agents["press"]) != "T"


@pytest.mark.parametrize("ending", [signal.SIGHUP, signal.SIGQUIT, signal.SIGKILL, signal.SIGSTOP])
def test_nor_does_any_other_signal_to_the_tools_group(plant, pausing, ending):
    run = plant.start(PREFIX / "bin/cotime", "qualify", "--seconds", 3, *pausing, start_new_session=True,
                      cwd=plant.folder)
    wait_for(lambda: state_of(plant.agents["press"]) == "T", 20, "pause")
    os.killpg(run.pid, ending)
    wait_for(lambda: state_of(plant.agents["press"]) != "T", 20, "resumption")


def test_a_pause_that_reports_failure_is_undone_too(plant, pausing):
    pausing[pausing.index("--pause") + 1] += "; false"
    assert "false` failed" in cotime("qualify", "--seconds", 3, *pausing, expect=3).stderr
    assert state_of(plant.agents["press"]) != "T"


def test_a_resume_that_fails_is_reported(pausing):
    assert "may still be paused" in cotime("qualify", "--seconds", 3, *pausing[:-1], "false", expect=3).stderr


def test_a_command_that_pauses_nothing_does_not_pass(pausing):
    pausing[pausing.index("--pause") + 1] = "true"
    assert "the guest was not paused" in cotime("qualify", "--seconds", 3, *pausing, expect=1).stdout
