"""`cotime qualify` passes only what it has seen."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest
from qualifying import health, qualify
from rig import PREFIX, cotime, run, wait_for


def watch(plant, seconds):
    return plant.start(PREFIX / "bin/cotime", "qualify", "--regions", plant.regions, "--guest", "press",
                       "--seconds", seconds, "--json", stdout=subprocess.PIPE)


def test_a_guest_in_holdover_for_seconds_is_not_called_synced_throughout(plant):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.daemon)
    cotime("mark", "press", "--regions", plant.regions)
    plant.wait_until("press", "HOLDOVER")
    tool = watch(plant, 8)
    time.sleep(4)
    plant.start_daemon()
    report = json.loads(tool.communicate()[0])
    assert "SYNCED throughout" not in json.dumps(report["checks"])


def test_an_agent_that_dies_in_the_watch_gets_at_least_a_warning(plant):
    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: plant.in_guest("press", "status")["holdover_margin_ns"] > 8e9, 30,
             "margin that outlasts the watch")
    tool = watch(plant, 3)
    time.sleep(1)
    plant.kill(plant.agents["press"])
    verdicts = health(json.loads(tool.communicate()[0]))
    assert {verdict for link, verdict in verdicts.items() if link != "cpus"} & {"warning", "BROKEN"}


def begin_a_watch_with_margin(plant):
    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: plant.in_guest("press", "status")["holdover_margin_ns"] > 4e9, 30, "margin")
    tool = watch(plant, 4)
    # It maps the region as its watch begins.
    wait_for(lambda: "guest-press" in Path(f"/proc/{tool.pid}/maps").read_text(), 60, "watch")
    time.sleep(0.5)
    return tool


@pytest.mark.parametrize("program", ["daemon", "agent"])
def test_a_program_that_is_lost_fails_the_watch_though_it_comes_back(plant, program):
    tool = begin_a_watch_with_margin(plant)
    plant.kill(plant.daemon if program == "daemon" else plant.agents["press"])
    time.sleep(0.5)
    plant.start_daemon() if program == "daemon" else plant.start_agent("press")
    assert health(json.loads(tool.communicate()[0]))["clock"] == "BROKEN"


def test_so_does_a_daemon_that_is_back_at_once_when_the_tool_runs_in_the_guest(plant):
    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: plant.in_guest("press", "status")["holdover_margin_ns"] > 4e9, 30, "margin")
    tool = plant.start(PREFIX / "bin/cotime", "qualify", "--clock", plant.clock("press"), "--seconds", 4,
                       "--json", stdout=subprocess.PIPE)
    while tool.poll() is None:  # Nothing shows when its watch begins.
        plant.kill(plant.daemon)
        plant.start_daemon()
        time.sleep(1.5)
    assert json.loads(tool.communicate()[0])["measured"]["guest"].get("lost") == "daemon"


@pytest.mark.parametrize("program", ["daemon", "agent"])
def test_so_does_one_that_hangs_for_a_while(plant, program):
    tool = begin_a_watch_with_margin(plant)
    hanging = plant.daemon if program == "daemon" else plant.agents["press"]
    hanging.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    hanging.send_signal(signal.SIGCONT)
    assert health(json.loads(tool.communicate()[0]))["clock"] == "BROKEN"


def test_a_guest_that_its_pause_leaves_in_holdover_fails(plant):
    plant.start_daemon()
    plant.boot("press")
    agent, daemon = plant.agents["press"].pid, plant.daemon.pid
    report = qualify("--regions", plant.regions, "--guest", "press", "--pause", f"kill -STOP {agent}",
                     "--resume", f"kill -STOP {daemon}; kill -CONT {agent}", expect=1)
    assert health(report)["clock"] == "BROKEN"


def test_cpus_that_cannot_be_listed_are_not_taken_for_one():
    result = run("unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
                 'mount -t tmpfs tmpfs /sys/bus && exec "$@"', "sh",
                 PREFIX / "bin/cotime", "qualify", "--json", "--reference", "sundial", expect=1)
    report = json.loads(result.stdout)
    assert health(report)["cpus"] != "ok" or report["measured"]["cpus"]["compared"] > 0
