"""What the daemon makes of the real ptp4l's answers, in the set-ups that plants use."""

import subprocess
import time
import sys

import pytest
from known_bug import known_bug, the_bug
from rig import run, wait_for
from time_daemons import Site, send_sample

MANAGEMENT_FRAMES = """
import socket, sys, time
tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
tap.bind((sys.argv[1], 0x88F7))
while tap.recv(200)[14] & 15 != 1:  # A request for the delay shows that the host's ptp4l is at work.
    pass
print(flush=True)
end, frames = time.monotonic() + 4, 0
while time.monotonic() < end:
    frames += tap.recv(200)[14] & 15 == 13
print(frames)
"""


@pytest.fixture
def site(plant):
    return Site(plant)


def test_a_port_that_is_always_a_slave_follows_only_while_samples_come(site):
    near, far = site.cable()
    site.ptp4l(near, profile="automotive-slave")
    site.daemon()
    site.wait_for("lost")
    master = site.grandmaster(far, profile="automotive-master")
    assert site.wait_for("following")["id"] == "000000.0000.000000"
    site.plant.kill(master)
    site.wait_for("lost")


def test_a_ptp4l_that_hands_its_samples_to_chronyd_follows_once_chronyd_does(site):
    near, far = site.cable()
    master = site.grandmaster(far)
    site.ptp4l(near, "-s", "--clock_servo=ntpshm")
    site.daemon()
    site.wait_for("lost")
    site.chronyd("refclock SHM 0 refid PTP poll -1 dpoll -3 delay 0.1")
    assert site.wait_for("following")["program"] == "chronyd"
    site.plant.kill(master)
    assert site.wait_for("lost")["program"] == "ptp4l"


def test_one_that_gets_no_path_delay_is_lost_whatever_chronyd_follows(site):
    def once_fed(condition, what):
        return wait_for(lambda: send_sample(samples, 0) or condition(), 40, what)

    (near, far), samples, log = site.cable(), site.plant.folder / "samples", site.plant.folder / "log"
    site.grandmaster(far, "-P")
    site.ptp4l(near, "-s", "-m", stdout=log.open("a"))
    site.chronyd(f"refclock SOCK {samples} poll -2 filter 1 delay 0.1", stderr=log.open("a"))
    once_fed(lambda: all(each in log.read_text() for each in ("to UNCALIBRATED", "Selected")), "both choices")
    time.sleep(0.5)  # Until its first Sync it is lost anyway.
    site.daemon()
    assert once_fed(lambda: {site.source().get("state")} & {"following", "lost"}, "verdict") == {"lost"}


def test_a_grandmaster_that_stands_by_follows_its_own_source(site):
    near, far = site.cable()
    site.grandmaster(far, "--priority1=1")
    log = site.plant.folder / "log"
    site.ptp4l(near, "--clockClass=6", "--clockIdentity=020000.fffe.000007", "-m", stdout=log.open("w"))
    wait_for(lambda: "to PASSIVE" in log.read_text(), 40, "the election")
    site.daemon()
    assert site.wait_for("following")["id"] == "020000.fffe.000007"


def test_no_question_gets_onto_the_network_through_a_transparent_clock(site):
    (near, far), (onward, _) = site.cable(), site.cable()
    site.grandmaster(far)
    site.ptp4l(near, "-i", onward, "--clock_type=E2E_TC", "--priority1=254")
    tap = site.plant.start(*site.inside, "timeout", 60, sys.executable, "-c", MANAGEMENT_FRAMES, far,
                           stdout=subprocess.PIPE)
    assert tap.stdout.readline()
    site.daemon()
    assert tap.stdout.readline() == b"0\n"
    site.wait_for("silent")


@known_bug("transparent-clock-cannot-be-asked")
def test_a_transparent_clock_is_no_fault(site):
    near, far = site.cable()
    site.grandmaster(far)
    site.ptp4l(near, "-i", site.cable()[0], "--clock_type=E2E_TC", "--priority1=254")
    site.daemon()
    wait_for(lambda: site.source().get("program") == "ptp4l", 40, "a verdict")
    state = site.source()["state"]
    assert state in ("silent", "unknown", "following")
    with the_bug():
        assert state != "silent"


def test_a_ptp4l_that_has_stopped_is_missed_by_the_next_daemon_too(site):
    ptp4l = site.ptp4l(site.cable()[0], "-s")
    daemon = site.daemon()
    site.wait_for("lost")
    site.plant.kill(daemon)
    ptp4l.terminate()
    ptp4l.wait()
    site.daemon()
    assert site.wait_for("unreachable")["program"] == "ptp4l"


def test_a_ptp4l_in_another_network_namespace_is_heard(site):
    socket = site.plant.folder / "ptp4l"
    site.ptp4l(site.cable()[0], "-s", socket=socket)
    site.plant.start_daemon("off", "--time-source", f"ptp4l:{socket}")
    site.wait_for("lost")


def test_a_daemon_that_is_started_by_hand_sees_that_the_grandmaster_is_lost(site):
    site.ptp4l(site.cable()[0], "-s")
    site.daemon(packaged=False)
    site.wait_for("lost")


def test_a_ptp4l_that_a_daemon_started_by_hand_may_not_ask_is_a_warning(site):
    site.ptp4l(site.cable()[0], "-s")
    run(*site.inside, "sh", "-c", "until [ -S /run/ptp4l ]; do sleep 0.1; done; sleep 1; chmod 0 /run/ptp4l")
    site.daemon(packaged=False, privileged=False)
    assert site.wait_for("unreachable")["program"] == "ptp4l"
    assert site.doctors_word()["health"] == "warning"
