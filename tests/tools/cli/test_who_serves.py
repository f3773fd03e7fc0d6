"""What status, top, the doctor and the metrics say of a daemon and its standby, as each comes and goes."""

import json
import os
import signal
import subprocess

import pytest
from diagnoses import broken_on_host, links
from rig import PREFIX, cotime, wait_for

MARK = 384 + 8 + 234  # In a region: the daemon's mark in its HostInfo.


def await_host(plant, served_by, standby):
    def has_come():
        host = plant.on_host("status")
        return (host["served_by"], host["standby"]["state"]) == (served_by, standby) and host

    return wait_for(has_come, 20, f"service by {served_by} with a standby that is {standby}")


def await_top(source, served_by, standby, warning):
    def has_come():
        shown = subprocess.run([PREFIX / "bin/cotime", "top", *source, "--once", "--json"],
                               capture_output=True, check=False)
        [host] = json.loads(shown.stdout)["hosts"]
        return (host["served_by"], host["standby"], host["warning"]) == (served_by, standby, warning)

    wait_for(has_come, 20, f"{served_by}, {standby} and {warning} in top")


@pytest.fixture
def pair(plant):
    plant.address = plant.free_address()
    plant.start_daemon(plant.address)
    plant.boot("press")
    assert plant.on_host("status")["standby"] == {"state": "unused", "pid": None, "guests": 0}
    plant.start_standby()
    assert await_host(plant, "daemon", "ready")["standby"]["pid"] == plant.standby.pid
    return plant


def test_a_standby_that_is_stopped_or_dead_is_a_warning_everywhere_and_fails_no_check(pair):
    sources = ("--regions", pair.regions), (pair.address, "--timeout", "10")
    for how, state, words in ((signal.SIGSTOP, "silent", "SIGCONT"), (signal.SIGCONT, "ready", "ready"),
                              (signal.SIGKILL, "absent", "systemctl start cotime-standby")):
        pair.standby.send_signal(how)
        await_host(pair, "daemon", state)
        assert f"\nstandby {state}" in cotime("status", "--regions", pair.regions).stdout
        report = pair.on_host("doctor")
        [link] = (link for link in report["links"] if link["link"] == "standby")
        assert words in json.dumps(link) and (link["health"] == "warning") == (state != "ready")
        for source in sources:
            await_top(source, "daemon", state, None if state == "ready" else f"standby is {state}")


@pytest.mark.parametrize("loss", ["deleted", "cut short"])
def test_the_standby_is_unknown_beside_a_daemon_whose_notes_are_lost_until_it_restarts(pair, loss):
    notes = pair.regions / "daemon.notes"
    if loss == "deleted":
        notes.unlink()
    else:
        notes.write_bytes(b"")
    await_host(pair, "daemon", "unknown")
    [link] = (link for link in pair.on_host("doctor")["links"] if link["link"] == "standby")
    assert link["health"] == "warning" and "systemctl restart cotime-host" in link["fix"]
    for source in ("--regions", pair.regions), (pair.address, "--timeout", "10"):
        await_top(source, "daemon", "unknown", "standby is unknown")

    pair.kill(pair.daemon)
    pair.start_daemon()
    await_host(pair, "daemon", "ready")


def test_a_shortfall_of_the_standby_alone_is_a_warning(pair):
    def has_warned():
        [link] = (link for link in pair.on_host("doctor")["links"] if link["link"] == "standby")
        return link["health"] == "warning" and "the standby cannot report to systemd" in link["detail"]

    pair.kill(pair.standby)
    pair.start_standby(env=os.environ | {"NOTIFY_SOCKET": str(pair.folder / "gone")})
    wait_for(has_warned, 20, "a warning")
    assert "supervisor" in pair.on_host("status")["standby"]["shortfalls"]


def test_guests_can_tell_apart_daemons_that_die_before_their_first_tick(plant):
    """Each writes the serial 0. Two draw the same mark once in 65,536 times, so three are compared."""
    plant.on_host("provision", "press")
    marks = set()
    for _ in range(3):
        plant.start_daemon(stderr=subprocess.PIPE)
        assert any(b"serving raw" in line for line in plant.daemon.stderr)
        plant.kill(plant.daemon)
        marks.add((plant.regions / "guest-press").read_bytes()[MARK:MARK + 2])
    assert len(marks) > 1


def test_the_dropouts_of_utc_are_not_said_to_be_listed_while_only_the_standby_serves(pair):
    def ask(*period):
        return subprocess.run([PREFIX / "bin/cotime", "events", "--utc", "--regions", pair.regions, *period],
                              capture_output=True, text=True, check=False)

    wait_for(lambda: ask().returncode == 0, 20, "the log")
    pair.kill(pair.daemon)
    await_host(pair, "standby", "ready")
    wait_for(lambda: "until the daemon is back" in ask().stderr, 20, "the doubt")
    wait_for(lambda: ask().returncode == 3, 20, "its exit code")
    assert ask("--until", "1h").returncode == 0


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_the_standby_is_named_while_it_serves_and_a_new_guest_is_said_to_wait(pair, how):
    pair.daemon.send_signal(how)
    host = await_host(pair, "standby", "ready")
    assert (host["daemon"]["serving"], host["daemon"]["reference"]) == (False, "fine")
    assert host["guests"][0]["served"] and host["guests"][0]["synced"]
    assert "\nstandby serving" in cotime("status", "--regions", pair.regions).stdout
    await_top(("--regions", pair.regions), "standby", "ready", "only standby serves")
    assert broken_on_host(pair) == [("daemon",)]

    wait_for(lambda: pair.in_guest("press", "status")["served_by"] == "standby", 20, "word in the guest")
    assert ("daemon",) in links(pair.in_guest("press", "doctor"), "warning")
    assert "the host's standby" in cotime("status", "--clock", pair.clock("press")).stdout

    pair.on_host("provision", "lathe")
    [region] = (link for link in pair.on_host("doctor", expect=1)["links"] if link["link"] == "region")
    assert region["guests"] == ["lathe"] and "waits for the daemon" in region["detail"]

    pair.kill(pair.standby)
    await_host(pair, None, "absent")
    assert pair.in_guest("press", "status")["served_by"] is None

    if how == signal.SIGKILL:
        pair.start_daemon()
    else:
        pair.daemon.send_signal(signal.SIGCONT)
    wait_for(lambda: pair.in_guest("press", "status")["served_by"] == "daemon", 20, "daemon in the guest")
