"""Loops that sleep keep their rate and their ticks beside others, and through pulses and restarts."""

import sys
import time

import pytest
from controller import MS, SLEEPS, report_of, under_run
from rig import run


@pytest.mark.parametrize("case", ["same_deadlines", "begins_again", "begins_again_beside_its_like", "stages",
                                  "executes", "little_to_spare", "fast_after_slow", "crowded 20", "crowded 1",
                                  "pulses sleep", "restarts_beside_chores", "jumps_out", "heavy_but_once"])
def test_loops_that_sleep(press, case):
    assert report_of(press, SLEEPS, *case.split())["loops"]


@pytest.mark.parametrize("case, period", [("fraction", "80ms"), ("skips_at_random", "1ms")])
def test_a_small_fraction_of_the_period_is_one_loop_with_ticks_of_its_own(press, case, period):
    assert len(report_of(press, SLEEPS, case, period=period)["loops"]) == 1


@pytest.mark.parametrize("rounds", [[0, 1], [0, 1, 3, 4]], ids=["at first", "again in its trial"])
def test_a_second_loop_that_overruns_as_it_starts_regains_its_rate(press, rounds):
    report_of(press, SLEEPS, "overruns_as_it_starts", *rounds, period="50ms")


BEGINS_AGAIN_WHEN_LATE = """
import ctypes, threading, time
def sleep_to(deadline):
    ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None)
def servo():
    for deadline in range(time.monotonic_ns(), 2**62, 10**7):
        sleep_to(deadline)

threading.Thread(target=servo, daemon=True).start()
time.sleep(0.3)
PERIOD, restarts = 100_000_000, 0
deadline = time.monotonic_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) % PERIOD + PERIOD // 5
for _ in range(30):
    deadline += PERIOD
    sleep_to(deadline)
    if time.monotonic_ns() - deadline > PERIOD // 2:
        deadline, restarts = time.monotonic_ns(), restarts + 1
print(restarts)
"""


def test_a_second_loop_that_begins_again_when_late_keeps_its_rate(press):
    """It learns at the first restart. Without that, about each fourth period has one."""
    command = under_run(press, "--period=10ms", sys.executable, "-c", BEGINS_AGAIN_WHEN_LATE)
    assert int(run(*command, timeout=60).stdout) < 6


def test_a_second_loop_that_counts_anew_for_a_move_is_soon_on_its_ticks_again(press):
    _, slow = report_of(press, SLEEPS, "counts_anew_for_a_move")["loops"]
    assert slow["off_schedule"] < 4


def test_a_loop_that_leaves_idling_is_soon_a_fast_one(press):
    loops = report_of(press, SLEEPS, "leaves_idling")["loops"]
    assert [loop["period_ns"] for loop in loops] == [100 * MS, MS]


def test_a_pulse_may_last_a_whole_number_of_the_schedules_periods(press):
    report_of(press, SLEEPS, "several_sleeps", 0, 1000)


def test_a_second_sleep_in_some_periods_leaves_it_one_loop(press):
    assert len(report_of(press, SLEEPS, "pulses_now_and_then")["loops"]) == 1


@pytest.mark.parametrize("case", ["pulses_and_begins_again 0", "pulses_and_begins_again 7", "pulse_shrinks"])
def test_a_loop_with_a_pulse_keeps_to_the_tick_through_changes(press, case):
    assert report_of(press, SLEEPS, *case.split(), period="4ms")["loops"]


@pytest.mark.parametrize("case", ["stalls", "overruns"])
def test_the_report_has_the_ticks_that_a_loop_has_lost(press, case):
    began = time.monotonic_ns()
    [loop] = report_of(press, SLEEPS, case)["loops"]
    assert 100 <= loop["late"] <= (time.monotonic_ns() - began) // MS - loop["on_time"]


@pytest.mark.parametrize("others_us", [[1200], [2000], [1000, 2000], [300, 700, 3000], [600, 1200],
                                       [400, 2000, 2400], [2000, 3000], [400, 1400, 1800]], ids=str)
def test_a_loop_with_several_sleeps_begins_its_period_on_the_tick(press, others_us):
    for start_ms in (0, 2):
        report_of(press, SLEEPS, "several_sleeps", start_ms, *others_us, period="4ms")
