"""What the daemon makes of the real chronyd's answers."""

import json
import re
import sys
import time

import pytest
from mock_ptp4l import LISTENING, SLAVE, Ptp4l
from rig import LIBRARIES, PREFIX, SOURCE, run, unpack, wait_for
from time_daemons import Site, send_sample

TWO_ASKERS = """
import socket
line, askers = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM), set()
line.bind("/run/chrony/chronyd.sock")
while len(askers) < 2:
    askers.add(line.recvfrom(256)[1])
"""


@pytest.mark.parametrize("ahead_s", [0.05, -0.05])
def test_the_offset_includes_what_is_left_to_slew(plant, ahead_s):
    """This chronyd steers nothing, so all of the offset stays, while its measurements fall to 0."""
    site, path, offsets = Site(plant), plant.folder / "samples", []
    site.chronyd(f"refclock SOCK {path} poll -2 filter 1 delay 0.1")
    site.daemon()

    def has_followed_for_a_while():
        send_sample(path, ahead_s)
        if (source := site.source()).get("state") == "following":
            offsets.append((time.monotonic(), source["offset_ns"]))
        return offsets and offsets[-1][0] > offsets[0][0] + 2

    wait_for(has_followed_for_a_while, 40, "chronyd's choice")
    assert all(offset == pytest.approx(ahead_s * 1e9, rel=0.02) for _, offset in offsets), offsets


@pytest.fixture
def hardened(plant):
    """A site whose chronyd has no command port, and the path at which that takes samples."""
    site, path = Site(plant), plant.folder / "samples"
    run(*site.inside, "mkdir", "-m", "700", "/run/chrony")
    site.chronyd(f"refclock SOCK {path} poll -2 filter 1 delay 0.1", "cmdport 0",
                 socket="/run/chrony/chronyd.sock")
    return site, path


def test_a_chronyd_with_no_command_port_is_asked_at_its_socket(hardened):
    def follows():
        send_sample(path, 0)
        clock = site.host_clock()
        return clock.get("source", {}).get("state") == "following" and clock

    site, path = hardened
    site.daemon()
    clock = wait_for(follows, 40, "chronyd's choice")
    assert clock["quality"].keys() == {"unproved_error_ns"}, "a stratum is no grandmaster's class"
    assert 49_000_000 <= clock["quality"]["unproved_error_ns"] < 10**9, "it has half of the delay"
    assert site.wait_for("lost")["program"] == "chronyd"


def test_two_processes_ask_chronyds_socket_from_paths_of_their_own(plant):
    site = Site(plant)
    run(*site.inside, "mkdir", "/run/chrony")
    askers = plant.start(*site.inside, "timeout", 40, sys.executable, "-c", TWO_ASKERS)
    site.daemon()
    site.daemon("--standby")
    assert askers.wait() == 0


@pytest.mark.parametrize("setting", ["auto", "chronyd"])
def test_a_chronyd_that_cannot_be_asked_is_a_warning_that_names_cmdport_until_its_deputy_runs(hardened,
                                                                                              setting):
    site, _ = hardened
    run(*site.inside, "timeout", 40, "sh", "-c", "until [ -S /run/chrony/chronyd.sock ]; do sleep 0.1; done")
    run(*site.inside, "chmod", "0", "/run/chrony")
    site.daemon("--time-source", setting, privileged=False)
    assert site.wait_for("unreachable")["program"] == "chronyd"
    link = site.doctors_word()
    assert link["health"] == "warning" and "cmdport" in link["fix"]
    site.deputy("/run/cotime-source-chronyd")
    assert site.wait_for("lost")["program"] == "chronyd"


@pytest.mark.parametrize("beside_ptp4l", [False, True])
def test_the_doctor_finds_debians_chronyd_too_harsh_for_a_cell_and_the_manuals_gentle(plant, beside_ptp4l):
    def cell_with(settings):
        file.write_text(settings)
        report = run(PREFIX / "bin/cotime", "doctor", "--cell", "--json", "--regions", plant.regions,
                     expect=1, env={"PATH": chrony / "usr/sbin", "LD_LIBRARY_PATH": chrony / LIBRARIES})
        return [link["detail"] for link in json.loads(report.stdout)["links"]
                if link["link"] == "cell" and link["health"] == "BROKEN"]

    site, chrony, file = Site(plant), unpack("chrony"), plant.folder / "chrony.conf"
    page = (SOURCE / "docs/guide/cell.md").read_text()
    files = dict(re.findall(r"cat > (\S+) <<'END'\n(.*?)END", page, re.DOTALL))  # The hosts' come last.
    (plant.folder / "cell.toml").write_text(files["/etc/cotime/host.conf.d/cell.toml"])
    site.steering_chronyd(file, "")
    if beside_ptp4l:
        site.ptp4l(site.cable()[0], "-s")
    site.daemon("--config", plant.folder / "cell.toml")
    lost = {"state": "lost", "program": "ptp4l" if beside_ptp4l else "chronyd"}
    wait_for(lambda: site.source() == lost, 40, lost)
    assert "chronyd's maxslewrate of 83333.3 ppm is too high" in cell_with("makestep 1 3\n")
    assert "the settings of the running chronyd cannot be read" in cell_with("nonsense\n")
    # It follows nothing, and this machine's kernel may lack the rest.
    assert not re.search("chronyd's|settings|not set", " ".join(cell_with(files["/etc/chrony/chrony.conf"])))


def test_a_booting_host_has_no_limit_in_force_while_the_guides_chronyd_may_step(plant):
    """It polls and slews faster than in the guide. The limit is one that no jitter breaks."""
    site, page = Site(plant), (SOURCE / "docs/guide/cell.md").read_text()
    server, host = re.findall(r"cat > /etc/chrony/chrony.conf <<'END'\n(.*?)END", page, re.DOTALL)
    server, host = (each.replace("/var/lib/chrony", "/run") for each in (server, host))
    host = host.replace("clock", "127.0.0.1").replace("poll 0", "poll -1")
    host = host.replace("maxslewrate 2", "maxslewrate 500")  # Jitter may leave an offset after the last step.
    site.daemon("--steering-limit-ppm", 5000, "--time-source", "chronyd", **site.steered_clock())
    site.wait_for("unreachable")
    assert site.host_clock()["limit"] == "suspended"
    site.steering_chronyd(plant.folder / "server.conf", f"{server}allow 127.0.0.1\ncmdport 0", name="server",
                          ahead_s=0)
    chronyd = site.steering_chronyd(plant.folder / "host.conf", f"{host}log tracking\nlogdir {plant.folder}")
    clock = wait_for(lambda: (clock := site.host_clock()).get("limit") == "in_force" and clock, 300, "limit")
    assert clock["steps"] > 0 and (plant.folder / "tracking.log").read_text().count(" 127.0.0.1 ") > 30
    plant.kill(chronyd)
    site.wait_for("unreachable")
    assert site.host_clock()["limit"] == "in_force"


def test_a_chronyd_that_copies_the_card_is_a_link_of_the_chain(plant):
    def once_fed(condition, what):
        return wait_for(lambda: send_sample(samples, 0) or condition(site.host_clock()), 40, what)

    site, samples = Site(plant), plant.folder / "samples"
    ptp4l = Ptp4l(plant.folder / "ptp4l")
    chronyd = site.chronyd(f"refclock SOCK {samples} refid PHC0 poll -2 filter 1")
    site.daemon("--time-source", f"ptp4l:{plant.folder}/ptp4l", LD_PRELOAD=PREFIX / "tests/other-host.so")
    once_fed(lambda clock: clock.get("quality", {}).get("unproved_error_ns", 10**9) < 10**9, "an estimate")
    ptp4l.port = LISTENING
    once_fed(lambda clock: clock.get("synchronized") is False, "the end of `synchronized`")
    ptp4l.port = SLAVE
    once_fed(lambda clock: "grandmaster" in clock.get("quality", {}), "the grandmaster's return")
    plant.kill(chronyd)
    assert site.wait_for("unreachable")["program"] == "chronyd"
