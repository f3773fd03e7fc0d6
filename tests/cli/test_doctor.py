"""Each link is broken in turn, and it alone must be named. The chrony feed's turn is in test_chrony.py."""

import os
import shutil
import signal

import pytest
from rig import PREFIX, cotime, run, wait_for

pytestmark = pytest.mark.usefixtures("short_holdover")


def links(report, health):
    found = [link for link in report["links"] if link["health"] == health]
    assert all(link["fix"] for link in found)
    return [(link["link"], *link["guests"]) for link in found]


def broken_on_host(plant):
    return links(plant.on_host("doctor", expect=1), "BROKEN")


def broken_in_guest(plant):
    return links(plant.in_guest("press", "doctor", expect=1), "BROKEN")


@pytest.fixture
def healthy(plant):
    switch = plant.folder / "reference-switch"
    switch.write_bytes(b"\0")
    plant.start_daemon(env={**os.environ, "REFERENCE_SWITCH": str(switch),
                            "LD_PRELOAD": str(PREFIX / "tests/failing_reference.so")})
    plant.boot("lathe")
    plant.boot("press")
    return plant


def test_a_process_on_the_hosts_tsc_needs_no_marker(healthy):
    for report in healthy.on_host("doctor"), healthy.in_guest("press", "doctor"):
        assert {link["link"] for link in report["links"] if link["health"] != "ok"} <= {"utc", "dropouts"}
        assert any("steering_limit_ppm" in link["detail"] for link in report["links"])


def test_a_folder_where_no_daemon_has_run(plant):
    assert broken_on_host(plant) == [("daemon",)]
    cotime("provision", "press", "--regions", plant.regions)
    assert ("daemon",) in broken_on_host(plant)
    assert plant.on_host("events") == []


def test_reference(healthy):
    with open(healthy.folder / "reference-switch", "r+b") as switch:
        switch.write(b"\1")
    healthy.wait_until("press", "HOLDOVER")
    assert broken_on_host(healthy) == broken_in_guest(healthy) == [("reference",)]


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_daemon(healthy, how):
    healthy.daemon.send_signal(how)
    healthy.wait_until("press", "HOLDOVER")
    assert broken_on_host(healthy) == broken_in_guest(healthy) == [("daemon",)]
    assert "BROKEN daemon" in cotime("status", "--clock", healthy.clock("press")).stdout


def test_region(healthy):
    (healthy.regions / "stump").write_bytes(b"cut short")
    (healthy.regions / "stump").rename(healthy.regions / "guest-press")
    healthy.wait_until("press", "HOLDOVER")
    assert broken_on_host(healthy) == [("region", "press")]
    assert broken_in_guest(healthy) == [("region",)]


def test_agent(healthy):
    healthy.kill(healthy.agents["press"])
    healthy.wait_until_readers_hold_over("press")
    assert broken_on_host(healthy) == [("agent", "press")]
    assert broken_in_guest(healthy) == [("agent",)]


def test_a_page_that_is_deleted_and_cannot_be_made_again(healthy):
    page = healthy.clock("press")
    healthy.agents["press"].send_signal(signal.SIGSTOP)
    page.unlink()
    (page / "in the way").mkdir(parents=True)
    healthy.agents["press"].send_signal(signal.SIGCONT)
    assert healthy.in_guest("press", "status")["status"] == "unusable"
    wait_for(lambda: healthy.on_host("status")["guests"][1]["page_lost"], 10, "report of the lost page")
    assert healthy.on_host("status")["guests"][1]["status"] == "HOLDOVER"
    assert broken_on_host(healthy) == [("application", "press")]
    assert broken_in_guest(healthy) == [("application",)]
    shutil.rmtree(page)
    wait_for(lambda: healthy.on_host("status")["guests"][1]["synced"], 10, "mended page")


def test_a_clone_on_the_same_region_does_not_pass_for_its_original(healthy):
    run(PREFIX / "tests/clone_agent", healthy.regions / "guest-press")
    wait_for(lambda: "two agents" in cotime("status", "--regions", healthy.regions).stdout, 10, "clone")
    assert healthy.on_host("status")["guests"][1]["synced"] is False


def test_a_guest_where_no_agent_has_ever_run(plant):
    assert broken_in_guest(plant) == [("agent",)]
