"""With processes for guests. They share the host's TSC, so a pause leaves their counters alone."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from rig import PREFIX, cotime, wait_for

pytestmark = pytest.mark.usefixtures("short_holdover")


def health(report):
    assert all(check["fix"] for check in report["checks"] if check["health"] == "BROKEN")
    return {check["link"]: check["health"] for check in report["checks"]}


def qualify(*arguments, expect=0):
    report = json.loads(cotime("qualify", "--seconds", 3, "--json", *arguments, expect=expect).stdout)
    assert report["pass"] == (expect == 0)
    return report


def state_of(process):
    return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0]


@pytest.fixture
def pausing(plant):
    plant.start_daemon()
    plant.boot("press")
    pid = plant.agents["press"].pid
    return ["--regions", plant.regions, "--guest", "press",
            "--pause", f"kill -STOP {pid}", "--resume", f"kill -CONT {pid}"]


def test_a_host_with_nothing_running_gets_a_trial_that_leaves_nothing():
    report = qualify("--host")
    assert set("tsc cpus reference mapping ring lane clock holdover line".split()) < health(report).keys()
    assert report["measured"]["guest"]["line"]["fits"]
    assert not Path(report["measured"]["survey"]["regions"]).parent.exists()


def test_a_setting_that_the_daemon_would_refuse_fails_with_its_words():
    text = cotime("qualify", "--reference", "sundial", expect=1).stdout
    assert "sundial" in text and text.endswith("FAIL\n")


def test_inside_a_guest_with_and_without_its_daemon(plant):
    plant.start_daemon()
    plant.boot("press")
    report = qualify("--clock", plant.clock("press"))
    assert [health(report)[link] for link in ("mapping", "read", "line")] == ["ok"] * 3
    plant.kill(plant.daemon)
    plant.wait_until("press", "HOLDOVER")
    [clock] = [check for check in qualify("--clock", plant.clock("press"), expect=1)["checks"]
               if check["health"] == "BROKEN"]
    assert "daemon: silent" in clock["detail"] and "cotime-host" in clock["fix"]


def test_a_guest_is_paused_and_marked_and_its_counter_runs_on(plant, pausing):
    pause = qualify(*pausing)["measured"]["pause"]
    assert pause["counter"] == "ran_on" and pause["paused_ns"] >= 2e9
    assert plant.on_host("events", "press")[-1]["cause"] == "marker"


def test_an_interrupt_does_not_leave_the_guest_paused(plant, pausing):
    run = plant.start(PREFIX / "bin/cotime", "qualify", "--seconds", 3, *pausing, stderr=subprocess.DEVNULL)
    wait_for(lambda: state_of(plant.agents["press"]) == "T", 20, "pause")
    run.send_signal(signal.SIGINT)
    assert run.wait(timeout=10) == 3
    assert state_of(plant.agents["press"]) != "T"


def test_wrong_usage(tmp_path):
    for arguments in (["--seconds", "nan"], ["--pause", "true"], ["--guest", "press", "--regions", tmp_path],
                      ["--guest", "press", "--cpu", 1], ["--vm", "none", "--connect", "test:///default"]):
        assert cotime("qualify", *arguments, expect=2).stderr
