"""A standby keeps the time going while the daemon does not, and decides nothing."""

import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import time

import pytest
from known_bug import known_bug, the_bug
from namespaces import need
from rig import PREFIX, cotime, wait_for
from stolen_time import StolenTime, unless_time_was_stolen

LIMIT = ("--steering-limit-ppm", 5)


@pytest.fixture
def host(plant, short_holdover):
    """The standby comes first, and has no settings."""
    plant.start_standby()
    plant.start_daemon("off", *LIMIT)
    plant.boot("press")
    plant.wait_for_standby(1)
    return plant


def is_served(plant, guest="press"):
    """It has made an exchange since this call, and its UTC is SYNCED."""
    began = time.monotonic()

    def has_exchanged():
        waited = time.monotonic() - began
        status = plant.in_guest(guest, "status")
        return status["status"] == "SYNCED" and status["since_last_sample_ns"] < waited * 1e9

    wait_for(has_exchanged, 20, f"an exchange of {guest}")
    return wait_for(lambda: plant.in_guest(guest, "now").get("utc_status") == "SYNCED", 20, "UTC")


@pytest.mark.parametrize("failure", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_a_guest_outlasts_its_margin_while_the_daemon_is_away(host, failure):
    with StolenTime(os.sched_getaffinity(0)) as stolen:
        host.daemon.send_signal(failure)
        time.sleep(2.5)
    assert is_served(host)
    with unless_time_was_stolen(stolen.frozen_s()):
        assert host.in_guest("press", "status")["dropouts"] == 0


def test_a_guest_recovers_from_a_pause_and_from_its_agents_crash_with_no_daemon(host):
    host.kill(host.daemon)
    cotime("mark", "press", "--regions", host.regions)
    assert is_served(host)
    assert host.in_guest("press", "now")["disruptions"] == 1
    host.kill(host.agents["press"])
    host.boot("press")
    assert is_served(host)


def test_each_covers_for_the_other_in_turn(host):
    for _ in range(3):
        host.kill(host.standby)
        assert is_served(host)
        host.start_standby()
        host.wait_for_standby(1)
        host.kill(host.daemon)
        assert is_served(host)
        host.start_daemon("off", *LIMIT)


def test_a_new_daemon_goes_on_with_the_standbys_translation(host):
    """A stall of this machine breaks a translation too, so one restart without a dropout has to do."""
    def restart_goes_unnoticed():
        assert is_served(host)
        before = host.in_guest("press", "now")["host_clock"]["utc_dropouts"]
        host.kill(host.daemon)
        time.sleep(0.05)
        host.start_daemon("off", *LIMIT, stderr=subprocess.PIPE)
        assert any(b"serving raw" in line for line in host.daemon.stderr)
        time.sleep(0.05)
        assert is_served(host)
        return host.in_guest("press", "now")["host_clock"]["utc_dropouts"] == before

    wait_for(restart_goes_unnoticed, 30, "restart without a dropout of UTC")


def test_a_guest_that_joined_later_is_served_and_one_that_comes_now_waits_for_a_daemon(host):
    host.boot("lathe")
    host.wait_for_standby(2)
    host.kill(host.daemon)
    host.start_agent("drill")
    assert is_served(host, "lathe")
    host.wait_until("drill", "UNSYNCED")
    host.start_daemon("off", *LIMIT)
    host.wait_for_standby(3)
    host.kill(host.daemon)
    assert all(is_served(host, guest) for guest in host.agents)


@pytest.mark.parametrize("daemon_runs", [True, False])
def test_a_region_that_is_removed_is_served_no_more(host, daemon_runs):
    host.kill(host.agents["press"])
    if not daemon_runs:
        host.kill(host.daemon)
    host.on_host("provision", "press", "--remove")
    host.wait_for_standby(0)


@pytest.mark.parametrize("notes_lost", [False, True])
def test_a_standby_that_slept_through_a_change_of_reference_takes_up_the_new_one(host, notes_lost):
    """TAI is decades ahead of the raw clock, so one stale publication would leave the guest there."""
    host.kill(host.daemon)
    host.start_daemon("off", "--reference", "tai", *LIMIT)
    wait_for(lambda: host.in_guest("press", "now")["time_ns"] > 10**18, 20, "TAI")
    host.wait_for_standby(1)
    host.kill(host.daemon)
    assert is_served(host)
    host.standby.send_signal(signal.SIGSTOP)
    if notes_lost:
        (host.regions / "daemon.notes").unlink()
    host.start_daemon("off", *LIMIT, "--may-change-epoch")
    wait_for(lambda: host.in_guest("press", "now")["time_ns"] < 10**18, 20, "the raw clock")
    host.daemon.send_signal(signal.SIGSTOP)
    host.standby.send_signal(signal.SIGCONT)
    for _ in range(20):
        assert host.in_guest("press", "now")["time_ns"] < 10**18
    host.daemon.send_signal(signal.SIGCONT)
    host.wait_for_standby(1)
    host.kill(host.daemon)
    assert is_served(host)


def test_a_guest_that_joins_after_the_daemons_socket_was_deleted_is_served(host):
    (host.regions / "daemon.sock").unlink()
    wait_for((host.regions / "daemon.sock").exists, 20, "a new socket")
    host.boot("lathe")
    host.wait_for_standby(2)
    host.kill(host.daemon)
    assert is_served(host, "lathe")


def test_a_ring_that_an_agent_makes_again_is_served(host):
    host.boot("lathe", "--transport", "ring")
    host.wait_for_standby(2)
    host.kill(host.daemon)
    (host.regions / "ring").unlink()
    wait_for((host.regions / "ring").exists, 20, "a new ring")
    time.sleep(1)  # The agent has left the old one by then.
    assert is_served(host, "lathe")


def test_a_restart_of_the_daemon_needs_no_second_descriptor_for_each_guest(host):
    for number in range(12):
        host.on_host("provision", f"idle{number}")
    host.wait_for_standby(13)
    files = len(os.listdir(f"/proc/{host.standby.pid}/fd")) + 8
    resource.prlimit(host.standby.pid, resource.RLIMIT_NOFILE, (files, files))
    host.kill(host.daemon)
    host.start_daemon("off", *LIMIT)
    host.boot("lathe")
    host.wait_for_standby(14)
    host.kill(host.daemon)
    assert is_served(host, "lathe")


def test_a_region_that_could_not_be_mapped_is_logged_shown_and_tried_again(host):
    scarce, log = host.folder / "scarce", host.folder / "log"
    host.kill(host.standby)
    with log.open("w") as errors:
        host.start_standby(stderr=errors, env=os.environ | {
            "LD_PRELOAD": str(PREFIX / "tests/scarce-memory.so"), "SCARCE_WHILE": str(scarce)})
    host.wait_for_standby(1)
    scarce.touch()
    host.boot("lathe")
    wait_for(lambda: "cannot yet stand by for a guest" in log.read_text(), 20, "its line")
    host.kill(host.daemon)
    wait_for(lambda: host.on_host("status")["standby"]["state"] == "incomplete", 20, "its state")
    scarce.unlink()
    assert is_served(host, "lathe")
    wait_for(lambda: host.on_host("status")["standby"]["state"] == "ready", 20, "its state")


def test_a_standby_with_other_clocks_than_the_daemons_does_not_stand_by(host):
    shifted = need("unshare", "--map-root-user", "--time", "--monotonic", 1000, "--kill-child")
    host.kill(host.standby)
    log = host.folder / "log"
    with log.open("w") as errors:
        host.start(*shifted, PREFIX / "bin/cotime-host", "--standby", "--regions", host.regions,
                   stderr=errors)
    wait_for(lambda: "another time namespace" in log.read_text(), 20, "its line")
    assert host.on_host("status")["standby"]["state"] == "absent"
    assert host.in_guest("press", "now")["time_ns"] < time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + 10**9


def test_a_daemon_that_polls_dates_its_duty_by_the_ticks_that_the_standby_follows(plant):
    """It publishes four times in each, but samples the system clock only once."""
    plant.start_daemon("off", "--mode", "poll", *LIMIT)
    plant.boot("press")
    dates = set()

    def has_seen_enough():
        for _ in range(100):
            dates.add(struct.unpack("q", os.pread(notes.fileno(), 8, 32))[0])  # See protocol/records/duty.h.
            time.sleep(0.0005)
        return len(dates) > 64

    with (plant.regions / "daemon.notes").open("rb") as notes:
        wait_for(has_seen_enough, 20, "the daemon's dates")
    assert len(dates) < 1.5 * (max(dates) - min(dates)) * 128e-9


@known_bug("unbriefed-standby-serves-nobody")
def test_a_standby_that_starts_while_the_daemon_is_dead_serves_its_guests(host):
    host.kill(host.daemon)
    host.kill(host.standby)
    host.start_standby()
    time.sleep(1)
    status = host.on_host("status")
    assert status["standby"]["state"] != "ready" or status["served_by"] == "standby"
    host.start_daemon("off", *LIMIT)
    host.wait_for_standby(1)
    with the_bug():
        assert status["served_by"] == "standby"


@known_bug("standby-passes-for-an-application")
def test_a_new_daemon_takes_no_region_for_one_in_use_that_only_a_stopped_standby_has(host):
    def is_in_use():
        """See protocol/regions/inquiry.cpp."""
        inquiry = host.regions / "in-use-idle"
        inquiry.unlink(missing_ok=True)
        inquiry.touch()
        return wait_for(lambda: inquiry.stat().st_size, 20, "an answer") == 1

    host.on_host("provision", "idle")
    host.wait_for_standby(2)
    host.standby.send_signal(signal.SIGSTOP)
    host.kill(host.daemon)
    host.start_daemon("off", *LIMIT, stderr=subprocess.PIPE)
    assert any(b"serving raw" in line for line in host.daemon.stderr)
    beside_it = is_in_use()
    host.standby.send_signal(signal.SIGCONT)
    wait_for(lambda: not is_in_use(), 20, "the standby to let go")
    with the_bug():
        assert not beside_it


@known_bug("lost-notes-hide-the-standby")
def test_status_shows_a_standby_whose_notes_were_deleted(host):
    (host.regions / "daemon.notes").unlink()
    time.sleep(1)
    shown = host.on_host("status")["standby"]["pid"]
    host.kill(host.daemon)
    assert is_served(host)
    host.start_daemon("off", *LIMIT)
    wait_for(lambda: host.on_host("status")["standby"]["state"] == "ready", 20, "the standby")
    with the_bug():
        assert shown == host.standby.pid


def test_a_second_standby_is_refused_and_the_first_goes_on(host):
    second = subprocess.run([PREFIX / "bin/cotime-host", "--standby", "--regions", host.regions],
                            capture_output=True, text=True, timeout=20, check=False)
    assert second.returncode == 3 and f"pid {host.standby.pid}" in second.stderr
    host.boot("lathe")
    host.wait_for_standby(2)


def test_a_dead_standby_gives_up_its_place_while_a_starved_monitor_reads_its_memory_map(host):
    """The kernel keeps the dead process's mappings until that read has ended."""
    on_one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0))), sys.executable, "-c"]
    for _ in range(3):
        reads = f"import os; f = os.open('/proc/{host.standby.pid}/smaps', 0); print(flush=True)\n"
        with (subprocess.Popen([*on_one_core, reads + "while os.pread(f, 65536, 0): pass"],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as monitor,
              subprocess.Popen([*on_one_core, "while True: pass"]) as rival):
            try:
                monitor.stdout.readline()
                os.sched_setscheduler(monitor.pid, os.SCHED_IDLE, os.sched_param(0))
                time.sleep(0.03)
                host.kill(host.standby)
                assert host.on_host("status")["standby"]["pid"] is None
            finally:
                rival.kill()
                monitor.kill()
        host.start_standby()
        host.wait_for_standby(1)


def test_with_no_daemon_a_standby_is_ready_at_once_and_leaves_nothing_behind(plant):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind(f"\0{plant.folder}")
        supervisor.settimeout(20)
        plant.start_standby("--state", plant.folder / "host",
                            env=os.environ | {"NOTIFY_SOCKET": f"@{plant.folder}"})
        assert [supervisor.recv(64) for _ in range(2)] == [b"READY=1", b"WATCHDOG=1"]
    plant.standby.terminate()
    assert plant.standby.wait(20) == 0
    assert [*plant.regions.iterdir(), *plant.folder.iterdir()] == []
