"""When the daemon takes real-time turns, and how many."""

import contextlib
import mmap
import signal
import statistics
import struct
import time

import pytest
from known_bug import known_bug, the_bug
from loaded_cores import CORES, await_return, boot_on, on, raised, start_loops, tied_to
from loaded_cores import may_be_real_time  # noqa: F401
from prerequisites import require
from rig import Witness, cotime, wait_for

BOOKING = 2048  # In a guest's region: the time of its next round, and since when it has gone unserved.


@contextlib.contextmanager
def complaining_guest(plant):
    """Its agent is dead. The function says in its place that it has gone unserved for so many seconds."""
    plant.boot("press")
    plant.kill(plant.agents["press"])
    with (plant.regions / "guest-press").open("r+b") as file, mmap.mmap(file.fileno(), 0) as region:
        def complain(seconds):
            now = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
            region[BOOKING:BOOKING + 16] = struct.pack("qq", now, seconds and now - int(seconds * 1e9))

        yield complain


def boot_beside_loops(plant, cores, period_ns, share, *flags):
    boot_on(plant, CORES[:cores], *flags)
    start_loops(plant, CORES[:cores], period_ns, share)


@pytest.mark.parametrize(("mode", "cores", "period_ns", "share"),
                         [("windows", 4, 200_000, 0.8), ("poll", 2, 1_000_000, 0.6)])
def test_marked_guests_are_back_within_3_s_beside_staggered_loops(plant, mode, cores, period_ns, share):
    boot_beside_loops(plant, cores, period_ns, share, "--mode", mode)
    for _ in range(3):
        cotime("mark", "--all", "--regions", plant.regions)
        await_return(plant)


@known_bug("daemon-with-no-priority-misses-its-guests")
def test_marked_guests_of_a_daemon_with_no_priority_are_back_within_3_s_beside_staggered_loops(plant):
    boot_on(plant, CORES[:2], "--rescue-priority", 0)
    witness = Witness(lambda command, **options: plant.start(*on(CORES[-1]), *command, **options),
                      "local", plant.clock("guest0"))
    loops = start_loops(plant, CORES[:2], 1_000_000, 0.8)

    def are_back_after_a_marker():
        cotime("mark", "--all", "--regions", plant.regions)
        time.sleep(3)
        return {plant.in_guest(name, "now")["status"] for name in plant.agents} == {"SYNCED"}

    always_back = all(are_back_after_a_marker() for _ in range(8))
    # The manual's limit: no controller is interrupted, the bounds stay true, and a free core is enough.
    assert raised(plant.daemon) == 0
    plant.kill(loops[0])
    await_return(plant)
    assert witness.watch(0.1)["bounded"] > 0
    with the_bug():
        assert always_back


def test_a_core_has_real_time_turns_for_one_responder_whatever_a_guest_says(plant):
    plant.start_daemon(**tied_to(CORES[:2]))
    with complaining_guest(plant) as complain:
        start_loops(plant, CORES[:2], 1_000_000, 0.5)

        def raised_after_a_complaint():
            complain(1)
            time.sleep(0.01)
            return raised(plant.daemon)

        wait_for(lambda: raised_after_a_complaint() >= 2, 20, "real-time turns")
        assert statistics.median(raised_after_a_complaint() for _ in range(51)) == 2


def test_an_idle_standby_that_is_kept_waiting_takes_a_priority_if_tai_is_at_stake(plant):
    plant.start_daemon("off", "--steering-limit-ppm", 10, **tied_to(CORES[:1]))
    plant.start_standby(**tied_to(CORES[1:2]))
    plant.wait_for_standby(0)
    [loop] = start_loops(plant, CORES[1:2], 20_000_000, 0.5)
    wait_for(lambda: raised(plant.standby) > 0, 20, "a real-time priority")
    plant.kill(loop)
    wait_for(lambda: raised(plant.standby) == 0, 60, "normal priority")


def test_the_doctor_asks_for_a_core_with_no_controller(plant):
    def warned_links():
        return {link["link"] for link in plant.on_host("doctor")["links"] if link["health"] == "warning"}

    plant.start_daemon(**tied_to(CORES))
    plant.boot("press", **tied_to(CORES[:1]))
    start_loops(plant, CORES[:-1], 1_000_000, 0.5)
    assert "cores" not in warned_links()
    start_loops(plant, CORES[-1:], 1_000_000, 0.5)
    wait_for(lambda: "cores" in warned_links(), 20, "warning")


def test_the_doctor_judges_a_daemon_with_the_setting_cpu_by_that_core(plant):
    def warns():
        return "cores" in {link["link"] for link in plant.on_host("doctor")["links"]}

    require(len(CORES) > 1, "two cores")
    plant.start_daemon("off", "--cpu", CORES[1], **tied_to(CORES[:1]))
    plant.boot("press", **tied_to(CORES[:1]))
    start_loops(plant, CORES[:1], 1_000_000, 0.1)
    assert not warns()
    start_loops(plant, CORES[1:2], 1_000_000, 0.1)
    assert warns()


def test_stalls_of_the_machine_do_not_keep_the_daemon_real_time(plant):
    plant.start_daemon()
    with complaining_guest(plant) as complain:
        def is_normal_after_a_stall():
            plant.daemon.send_signal(signal.SIGSTOP)
            time.sleep(0.04)
            complain(0.03)
            plant.daemon.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            complain(0)
            return raised(plant.daemon) == 0

        def stays_normal():
            wait_for(lambda: raised(plant.daemon) == 0, 20, "normal priority")
            return all(is_normal_after_a_stall() for _ in range(3))

        # In any one try, another task may really be in its way.
        wait_for(stays_normal, 60, "stalls with no real-time turn")
