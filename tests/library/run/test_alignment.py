"""`cotime run` puts each kind of loop on the schedule, through wrappers and on every timescale."""

import os
import sys

import pytest
from controller import (MS, SLEEPS, STEP, WAYS, Controller, clock_offset, report_of, soonest, ticks_in_phase,
                        under_run)
from rig import PREFIX, run, wait_for


@pytest.mark.parametrize("period", [MS, 2 * MS, 4 * MS])
@pytest.mark.parametrize("way", [*WAYS, "skip"])
def test_a_loop_fires_on_the_schedule_and_finds_itself_punctual(press, way, period):
    controller = Controller(press, ["--period", "2ms", "--phase", "1.3ms"], [f"{way}:{period}"])
    ticks = ticks_in_phase(controller, 1, period, 1_300_000)
    assert soonest([tick.lateness for tick in ticks]) < 40_000
    [loop] = controller.finish()["loops"]
    assert loop["period_ns"] == period and loop["on_time"] > 0 and loop["off_schedule"] == 0
    assert way != "skip" or loop["late"] >= 60, "a tick that is left out is not on time"


def test_each_thread_gets_the_phase_and_all_have_one_clock(press):
    """Their ticks seldom coincide, so they need no core each."""
    periods = {1: 3 * MS, 2: 5 * MS, 3: 7 * MS}
    controller = Controller(press, ["--period", "1ms"], map("{}:{}".format, WAYS, periods.values()))
    loops = {period: ticks_in_phase(controller, thread, period)[50:] for thread, period in periods.items()}
    lateness = {period: soonest([tick.lateness for tick in ticks]) for period, ticks in loops.items()}
    assert lateness[3 * MS] < 40_000, "the fastest is punctual"
    assert all(late < period + 40_000 for period, late in lateness.items())
    assert max(map(clock_offset, loops.values())) - min(map(clock_offset, loops.values())) < 40_000
    assert len(controller.finish()["loops"]) == 3


def test_a_slow_loop_steps_the_clock_by_less_than_the_given_period(press):
    controller = Controller(press, ["--period", "1ms"], [f"sleep:{101 * MS}"])
    ticks_in_phase(controller, 1, 101 * MS, grid=MS, count=9)
    controller.finish()
    ticks = controller.ticks[1, 101 * MS]
    assert clock_offset(ticks[2:6]) - clock_offset(ticks[:2]) < 2 * MS


@pytest.mark.parametrize("wrapper", [
    ["sh", "-c", 'cd / && exec 3</dev/null 4<&3 9<&3 && "$@"; exit', "sh"],
    ["env", "nice"],
    [sys.executable, "-c", "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:], close_fds=True))"],
], ids=["shell", "exec", "closed descriptors"])
def test_a_program_is_reached_through_wrappers(press, wrapper):
    controller = Controller(press, ["--period", "1ms"], [f"sleep:{MS}"], wrapper)
    ticks_in_phase(controller)
    assert [loop["name"] for loop in controller.finish()["loops"]] == ["periodic"]


@pytest.mark.parametrize("way", WAYS)
def test_a_period_that_does_not_fit_is_left_alone_and_reported(press, way):
    controller = Controller(press, ["--period", "1ms"], [f"{way}:1500000"])
    controller.next_ticks(10, 1, 1_500_000)
    assert controller.finish() == {"loops": [], "unfit_period_ns": 1_500_000, "steered_period_ns": 0,
                                   "relative_period_ns": 0, "signals": 0, "on_schedule": False}


@pytest.mark.parametrize("timescale, ahead_s", [("utc", 0), ("TAI", 37)])
def test_the_schedule_may_be_on_the_hosts_utc_or_tai(plant, timescale, ahead_s):
    utc = 1_800_000_000 * 10**9 + 400_000  # Less the reference.
    plant.start_daemon("off", "--steering-limit-ppm", 1, env=os.environ | {
        "OTHER_UTC": f"{utc} 0", "LD_PRELOAD": str(PREFIX / "tests/other-host.so")})
    plant.boot("press")
    controller = Controller(plant, ["--period", "3ms", "--timescale", timescale], [f"sleep:{3 * MS}"])
    ticks_in_phase(controller, 1, 3 * MS, -utc - ahead_s * 10**9)
    controller.finish()


def test_utc_that_can_never_be_trusted_is_reported(press):
    log = run(*under_run(press, "--period", "1s", "--timescale", "utc", "--max-error", "100ns",
                         sys.executable, "-c", STEP)).stderr
    assert "1 untrusted" in log and "steering_limit_ppm" in log


def test_a_loop_that_follows_another_clock_is_left_alone_and_the_report_says_why(press):
    [line] = run(*under_run(press, "--period=1ms", SLEEPS, "steered"), timeout=60).stderr.splitlines()
    assert "about 10.0 ms is NOT on the schedule: its period is not steady" in line
    assert report_of(press, SLEEPS, "steered") == {
        "loops": [], "unfit_period_ns": 0, "steered_period_ns": 10 * MS, "relative_period_ns": 0,
        "signals": 0, "on_schedule": False}


def test_a_steady_loop_gets_its_step_once_the_process_of_such_a_loop_has_ended(press):
    script = ["sh", "-c", f'{SLEEPS} steered >&2 && sleep 1 && exec "$@"', "sh"]
    controller = Controller(press, ["--period", "1ms"], [f"sleep:{50 * MS}"], wrapper=script)
    ticks = ticks_in_phase(controller, 1, 50 * MS, count=20)
    assert min(tick.lateness for tick in ticks) < 100_000
    assert controller.finish()["steered_period_ns"] == 10 * MS


WITH_ANOTHER_RELEASES_LEDGER = """
import os, sys
number = int(os.environ["COTIME_RUN"].split()[1])
other = os.memfd_create("ledger")
os.write(other, os.pread(number, 8192, 0))
os.dup2(other, number)
os.environ["COTIME_RUN"] = f"{os.getpid()} " + os.environ["COTIME_RUN"].split(" ", 1)[1]
os.execv(sys.argv[1], sys.argv[1:])
"""


def test_a_child_that_starts_after_an_upgrade_is_on_the_schedule_and_is_told(press):
    controller = Controller(press, ["--period", "1ms", "--on-untrusted", "USR1"], [f"sleep:{MS}"],
                            [sys.executable, "-c", WITH_ANOTHER_RELEASES_LEDGER])
    ticks_in_phase(controller)
    press.on_host("mark", "press")
    wait_for(lambda: controller.signals, 20, "signal")
    controller.finish()
