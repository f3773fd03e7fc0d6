"""Each link is broken in turn, and it alone must be named. The chrony feed's turn is in test_chrony.py."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from counter_file import CounterFile
from diagnoses import broken_in_guest, broken_on_host, links
from prerequisites import require
from rig import PREFIX, cotime, run, wait_for

pytestmark = pytest.mark.usefixtures("short_holdover")
# A refused priority is a shortfall, so a healthy plain user's programs ask for none.
PRIORITY = [] if subprocess.call(["chrt", "-f", "99", "true"]) == 0 else ["--rescue-priority", 0]


@pytest.fixture
def lockable_memory():
    require(os.geteuid() == 0 or len(Path("/proc/swaps").read_text().splitlines()) < 2,
            "root, or a machine with no swap space")


@pytest.fixture
def healthy(plant):
    switch = plant.folder / "reference-switch"
    switch.write_bytes(b"\0")
    plant.agent_flags += PRIORITY
    plant.start_daemon("off", *PRIORITY, env={**os.environ, "REFERENCE_SWITCH": str(switch),
                                              "LD_PRELOAD": str(PREFIX / "tests/failing_reference.so")})
    plant.boot("lathe")
    plant.boot("press")
    return plant


@pytest.mark.usefixtures("lockable_memory")
def test_a_process_on_the_hosts_tsc_needs_no_marker(healthy):
    for report in healthy.on_host("doctor"), healthy.in_guest("press", "doctor"):
        assert {link["link"] for link in report["links"] if link["health"] != "ok"} <= {"utc", "dropouts"}
        assert any("steering_limit_ppm" in link["detail"] for link in report["links"])


def test_a_leap_that_is_marked_late_is_not_blamed_on_scheduling(plant):
    plant.start_daemon()
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    plant.boot("press", *counter.flags)
    assert "new-epoch" in cotime("doctor", "--clock", plant.clock("press")).stdout, "for a handle that leads"
    plant.daemon.send_signal(signal.SIGSTOP)
    counter.jump(236 * 10**9)
    wait_for(lambda: "last_unplanned_dropout" in plant.in_guest("press", "status"), 10, "dropout")
    cotime("mark", "press", "--regions", plant.regions)
    counter.jump(-236 * 10**9)
    plant.daemon.send_signal(signal.SIGCONT)
    wait_for(lambda: plant.in_guest("press", "status")["needs_new_epoch"], 10, "wait for consent")
    report = plant.in_guest("press", "doctor", expect=1)
    assert links(report, "BROKEN") == [("application",)]
    fixes = [link["fix"] for link in report["links"] if link["link"] in ("application", "dropouts")]
    assert all("new-epoch" in fix for fix in fixes)


@pytest.mark.usefixtures("lockable_memory")
def test_a_healthy_host_gets_a_verdict_one_line_on_utc_and_no_fix(plant):
    plant.agent_flags = PRIORITY
    plant.start_daemon("off", *PRIORITY)
    plant.boot("press")
    for subject in ("--regions", plant.regions), ("--clock", plant.clock("press")):
        text = cotime("doctor", *subject).stdout
        assert text.endswith("\nVerdict: healthy\n") and "Fix" not in text and text.count("\nutc ") == 1


def on_one_core():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})


def verdicts(plant):
    subjects = ("--regions", plant.regions), ("--clock", plant.clock("press"))
    return [subprocess.run([PREFIX / "bin/cotime", "doctor", *subject], capture_output=True, text=True,
                           check=False).stdout.splitlines()[-1] for subject in subjects]


def test_a_daemon_and_an_agent_that_have_only_one_core(plant):
    plant.start_daemon(preexec_fn=on_one_core)
    plant.start_agent("press", preexec_fn=on_one_core)
    wait_for(lambda: all("share one CPU" in verdict for verdict in verdicts(plant)), 10, "verdict")
    assert broken_on_host(plant) == [("scheduling", "press")]
    assert broken_in_guest(plant) == [("scheduling",)]
    report = plant.on_host("qualify", "--guest", "press", "--seconds", 3, expect=1)
    assert ("scheduling", "press") in links({"links": report["checks"]}, "BROKEN")


def test_an_agent_that_is_starved(plant):
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("the doctor needs a core too")
    plant.start_daemon()
    plant.boot("press", "--rescue-priority", 0)
    core = min(os.sched_getaffinity(0))
    loops = [plant.start("sh", "-c", "while kill -0 $PPID; do :; done", preexec_fn=on_one_core)
             for _ in range(24)]
    for thread in map(int, os.listdir(f"/proc/{plant.agents['press'].pid}/task")):
        with contextlib.suppress(ProcessLookupError):  # One for disk work has ended.
            os.sched_setaffinity(thread, {core})
            os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    wait_for(lambda: all("does not get a CPU" in verdict for verdict in verdicts(plant)), 20, "verdict")
    for loop in loops:  # The agent needs a CPU to die on.
        loop.kill()


def shortfalls(report):
    return " ".join(link["detail"] for link in report["links"] if link["link"] == "features" and link["fix"])


def test_what_a_feature_needs_and_cannot_have_is_in_the_log_and_the_doctors_report(plant):
    (plant.folder / "press").write_text("in the way")
    log = plant.folder / "log"
    with socket.create_server(("127.0.0.1", 0)) as squatter, log.open("a") as errors:
        lost = {"env": os.environ | {"NOTIFY_SOCKET": str(plant.folder / "gone")}, "stderr": errors}
        plant.start_daemon(f"127.0.0.1:{squatter.getsockname()[1]}", **lost)
        plant.boot("press", **lost)
        expected = ["daemon cannot listen on its `metrics`", "daemon cannot report to systemd",
                    "agent cannot report to systemd", "agent cannot store calibration",
                    "agent cannot write its event log"]
        for doctor in lambda: plant.on_host("doctor"), lambda: plant.in_guest("press", "doctor"):
            wait_for(lambda: all(map(shortfalls(doctor()).__contains__, expected)), 10, "shortfalls")
    wait_for(lambda: "metrics" not in shortfalls(plant.on_host("doctor")), 10, "recovery")
    assert log.read_text().count("systemd, which may therefore restart it (No such file") == 2
    assert "Address already in use" in log.read_text()


def test_a_control_socket_that_cannot_be_made_again_is_named_and_costs_no_synced(healthy):
    path = healthy.folder / "press.clock.sock"
    healthy.agents["press"].send_signal(signal.SIGSTOP)
    path.unlink()
    (path / "in the way").mkdir(parents=True)
    healthy.agents["press"].send_signal(signal.SIGCONT)
    wait_for(lambda: "control socket" in shortfalls(healthy.on_host("doctor")), 10, "shortfall")
    assert healthy.on_host("status")["guests"][1]["status"] == "SYNCED"
    assert "its process exists" in healthy.in_guest("press", "doctor", expect=1)["verdict"]


def test_an_agent_without_restartable_sequences_says_so(plant):
    plant.start_daemon()
    plant.boot("press", env=os.environ | {"GLIBC_TUNABLES": "glibc.pthread.rseq=0"})
    wait_for(lambda: "restartable sequences" in shortfalls(plant.on_host("doctor")), 10, "shortfall")


def test_a_folder_where_no_daemon_has_run(plant):
    assert broken_on_host(plant) == [("daemon",)]
    cotime("provision", "press", "--regions", plant.regions)
    assert ("daemon",) in broken_on_host(plant)
    assert plant.on_host("events", expect=3) == []  # There may be a log from before the host's boot.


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
    assert healthy.in_guest("press", "doctor", expect=1)["verdict"].startswith("BROKEN agent: no answer")


def test_an_agent_that_a_signal_has_stopped(healthy):
    healthy.agents["press"].send_signal(signal.SIGSTOP)
    healthy.let_a_round_fall_due()
    assert all("stopped by a signal" in verdict for verdict in verdicts(healthy))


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
