"""A mock ptp4l's word reaches every view and leaves the reference alone. Dropouts in UTC are counted."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
import urllib.request

import pytest
from mock_ptp4l import GRANDMASTER, LISTENING, MASTER, Ptp4l
from rig import PREFIX, WITH_BINDING, cotime, daemon_command, run, wait_for

STATES = ("unknown", "following", "lost", "silent", "bad_reply", "unreachable")


def host_clock(plant):
    return plant.in_guest("press", "now").get("host_clock", {})


def wait_for_state(plant, state):
    wait_for(lambda: host_clock(plant).get("source", {}).get("state") == state, 20, state)


def wait_for_metrics(address, *lines):
    def served():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = ""
        with contextlib.suppress(OSError), opener.open(f"http://{address}/metrics", timeout=20) as reply:
            text = reply.read().decode()
        return all(f"\n{line}\n" in text for line in lines) and text

    return wait_for(served, 20, lines)


def test_each_state_reaches_every_view(plant):
    def check(state, words):
        wait_for_state(plant, state)
        wait_for_metrics(address, f"cotime_host_source_state {STATES.index(state)}")
        assert words in cotime("status", "--clock", plant.clock("press")).stdout
        assert words in cotime("status", "--regions", plant.regions).stdout
        [link] = [link for link in plant.in_guest("press", "doctor")["links"] if link["link"] == "utc"]
        assert words in link["detail"]
        assert bool(link.get("fix")) == (state != "following")

    address = plant.free_address()
    plant.start_daemon(address, "--time-source", f"ptp4l:{plant.folder}/ptp4l")
    wait_for_metrics(address, "cotime_host_source_state 5")  # With no guest too.
    plant.boot("press")
    check("unreachable", "ptp4l does not run")
    ptp4l = Ptp4l(plant.folder / "ptp4l")
    check("following", "ptp4l says that it follows aabbcc.fffe.000001 (class 6, offset -17 ns)")
    wait_for_metrics(address, 'cotime_host_source_info{program="ptp4l",source="aabbcc.fffe.000001"} 1',
                     "cotime_host_source_class 6")
    run(sys.executable, "-c", "from cotime import *; standing = Clock().host_standing();"
        "assert len(standing) == 12 and standing.source.state is SourceState.FOLLOWING;"
        f"assert standing.source[1:] == (Program.PTP4L, 6, {GRANDMASTER}, -17)",
        env=WITH_BINDING | {"COTIME_CLOCK": str(plant.clock("press"))})
    ptp4l.mood = "curt"
    check("bad_reply", "ptp4l gives a bad reply")
    ptp4l.mood = "hung"
    check("silent", "ptp4l does not answer")
    ptp4l.port, ptp4l.identity, ptp4l.clock_class, ptp4l.mood = MASTER, GRANDMASTER, 248, "sound"
    check("lost", "follows no source")  # It has elected itself, for want of a better clock.
    ptp4l.clock_class = 7
    check("following", "(class 7,")  # It is meant to be the grandmaster.
    assert plant.in_guest("press", "status")["dropouts"] == 0


def test_a_standby_asks_the_time_daemon_too(plant):
    ptp4l, asking = Ptp4l(plant.folder / "ptp4l"), ("--time-source", f"ptp4l:{plant.folder}/ptp4l")
    plant.start_daemon("off", *asking)
    plant.start_standby(*asking)
    plant.boot("press")
    plant.wait_for_standby(1)
    wait_for_state(plant, "following")
    plant.kill(plant.daemon)
    ptp4l.port = LISTENING
    wait_for_state(plant, "lost")


def test_the_grandmasters_quality_reaches_python_the_commands_and_the_metrics(plant):
    def in_python(limit_ns):
        program = f"import cotime; print(*cotime.Clock().host_quality(100, {limit_ns}))"
        return run(sys.executable, "-c", program,
                   env=WITH_BINDING | {"COTIME_CLOCK": str(plant.clock("press"))}).stdout.split()

    address, ptp4l = plant.free_address(), Ptp4l(plant.folder / "ptp4l")
    error = plant.folder / "maxerror"
    error.write_text("0")  # As linuxptp leaves it.
    kernel = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_MAXERROR": str(error)}
    plant.start_daemon(address, "--time-source", f"ptp4l:{plant.folder}/ptp4l", env=os.environ | kernel)
    plant.boot("press")
    wait_for(lambda: in_python(217) == ["2", "6", "33", str(GRANDMASTER), "100", "17"], 20, "smpSynch 2")
    wait_for(lambda: in_python(216)[0] == "1", 20, "smpSynch 1")
    wait_for_metrics(address, 'cotime_host_grandmaster_class{source="aabbcc.fffe.000001"} 6')
    words = "grandmaster aabbcc.fffe.000001 of class 6, accuracy 100 ns; the host is about 17 ns"
    words += " from its source (an estimate, not a proof)"
    for side in ("--clock", plant.clock("press")), ("--regions", plant.regions):
        wait_for(lambda: words in cotime("status", *side).stdout, 20, words)
    assert host_clock(plant)["quality"]["smp_synch"] == 0, "with no steering limit, UTC is milliseconds wide"
    error.write_text("250")  # An NTP client keeps the system clock now, and may follow anything.
    wait_for(lambda: in_python(10**9) == ["0", "6", "33", str(GRANDMASTER), "100", str(2**63 - 1)], 20,
             "smpSynch 0")
    ptp4l.port = LISTENING
    wait_for_state(plant, "lost")
    assert in_python(10**9)[:4] == ["0", "0", "254", "0"]


def test_an_answer_outlasts_a_restart_of_the_daemon_and_then_runs_out(plant):
    ptp4l = Ptp4l(plant.folder / "ptp4l")
    flags = ("off", "--time-source", f"ptp4l:{plant.folder}/ptp4l")
    plant.start_daemon(*flags)
    plant.boot("press")
    wait_for_state(plant, "following")
    next_state = plant.start(
        sys.executable, "-uc", "import cotime, time\nclock = cotime.Clock(); print()\n"
        "while (state := clock.host_standing().source.state) == 1: time.sleep(0.002)\nprint(state.name)",
        env=WITH_BINDING | {"COTIME_CLOCK": str(plant.clock("press"))}, stdout=subprocess.PIPE).stdout
    next_state.readline()
    plant.kill(plant.daemon)
    ptp4l.port = LISTENING
    plant.start_daemon(*flags)  # It takes a second to find the domain.
    assert next_state.readline() == b"LOST\n"
    plant.kill(plant.daemon)
    wait_for_state(plant, "unknown")
    wait_for(lambda: "ptp4l" not in cotime("status", "--regions", plant.regions).stdout, 20, "end of it")
    wait_for(lambda: "unknown" in cotime("now", "--clock", plant.clock("press")).stdout, 20, "the rest's end")
    [link] = [link for link in plant.on_host("doctor", expect=1)["links"] if link["link"] == "utc"]
    assert link["health"] == "unknown"


def test_a_guests_chronyd_is_told_when_the_hosts_source_is_lost(plant):
    """The host's kernel has a stated error, and goes on calling the clock synchronized."""
    ptp4l = Ptp4l(plant.folder / "ptp4l")
    ptp4l.port = LISTENING
    plant.start_daemon("off", "--time-source", f"ptp4l:{plant.folder}/ptp4l",
                       env=os.environ | {"LD_PRELOAD": str(PREFIX / "tests/other-host.so")})
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as free:
        free.bind(f"{plant.folder}/chrony-free")
        free.settimeout(20)
        plant.boot("press", "--chrony-socket", plant.folder / "chrony")
        assert free.recv(64)
    assert host_clock(plant)["synchronized"]


def test_the_advice_on_a_missing_tai_offset_names_what_linuxptp_needs(plant):
    unset = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_NO_TAI": "1"}
    plant.start_daemon("off", "--steering-limit-ppm", 1, env=os.environ | unset)
    plant.boot("press")
    wait_for(lambda: host_clock(plant), 20, "the standing")
    assert "timeTraceable" in cotime("doctor", "--clock", plant.clock("press")).stdout


def test_an_outage_and_a_stall_are_dropouts_in_utc(plant):
    def start():
        steady = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UTC": f"{noon} 0"}
        plant.start_daemon(address, "--steering-limit-ppm", 1, stderr=log.open("a"), env=os.environ | steady)

    def wait_for_utc(status):
        wait_for(lambda: plant.in_guest("press", "now").get("utc_status") == status, 20, status)

    address, log = plant.free_address(), plant.folder / "log"
    noon = 1_909_051_200 * 10**9 - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    start()
    plant.boot("press")
    wait_for_utc("SYNCED")
    plant.kill(plant.daemon)
    start()
    wait_for(lambda: "utc_daemon_down" in log.read_text(), 20, "line for the outage")
    wait_for_utc("SYNCED")
    before = host_clock(plant)["utc_dropouts"]
    plant.daemon.send_signal(signal.SIGSTOP)
    wait_for_utc("HOLDOVER")
    plant.daemon.send_signal(signal.SIGCONT)
    wait_for(lambda: host_clock(plant)["utc_dropouts"] > before, 20, "count of the stall")
    wait_for(lambda: "utc_daemon_stalled" in log.read_text(), 20, "line for the stall")
    metrics = dict(line.rsplit(" ", 1) for line in wait_for_metrics(address).splitlines())
    assert int(metrics["cotime_host_utc_dropouts_total"]) >= 2
    assert float(metrics["cotime_host_since_utc_dropout_seconds"]) < 60


@pytest.mark.parametrize("value", ["ntpd", "ptp4l:run", "ptp4l:/" + "x" * 108, "chronyd:0", "chronyd:65536"])
def test_a_bad_setting_is_refused(plant, value):
    result = run(*daemon_command(plant.regions, plant.folder), "--time-source", value, expect=2, timeout=20)
    assert "chronyd:PORT" in result.stderr
