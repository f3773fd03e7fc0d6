"""A timerfd under `cotime run` counts and expires as the kernel's does, however it is set and read."""

import json
import sys

import pytest
from controller import MS, TIMERS, Controller, clock_offset, report_of, soonest, ticks_in_phase, under_run
from rig import PREFIX, run


def test_one_thread_may_serve_several_timers(press):
    controller = Controller(press, ["--period", "1ms"], [f"epoll:{2 * MS}:{7 * MS}"])
    timers = [ticks_in_phase(controller, 1, period) for period in (2 * MS, 7 * MS)]
    assert min(soonest([tick.lateness for tick in ticks]) for ticks in timers) < 40_000
    slow = timers[1][40:50]
    fast = [tick for tick in controller.ticks[1, 2 * MS][:] if slow[0].truth < tick.truth][:35]
    assert abs(clock_offset(fast) - clock_offset(slow)) < 100_000, "the thread has one clock"
    controller.finish()


PYTHON_TIMERS = """
import ctypes, os, select, sys, time
libc, PERIOD = ctypes.CDLL(None), 10_000_000

def start_timer(clock, absolute, first, period=PERIOD):
    timer, setting = libc.timerfd_create(clock, 0), (*divmod(period, 10**9), *divmod(first, 10**9))
    assert libc.timerfd_settime(timer, absolute, (ctypes.c_long * 4)(*setting), None) == 0
    return timer

def expiries(timer):
    return int.from_bytes(os.read(timer, 8), sys.byteorder)

def count(clock, absolute, start=None):
    due = time.clock_gettime_ns(clock) if start is None else start
    timer = start_timer(clock, absolute, PERIOD + due * absolute)
    for _ in range(20):
        due += expiries(timer) * PERIOD
        # The calendar does not take the step with which a loop locks.
        assert -2 * PERIOD * (clock == time.CLOCK_REALTIME) <= time.clock_gettime_ns(clock) - due < 10**10
"""


def run_timers(plant, statements, period="10ms", wrapper=()):
    """Returns the report."""
    program = [*wrapper, sys.executable, "-c", PYTHON_TIMERS + statements]
    return json.loads(run(*under_run(plant, "--json", "--period", period, *program), timeout=20).stderr)


def test_a_relative_timer_is_moved_though_its_clock_is_the_calendar(press):
    [loop] = run_timers(press, "count(time.CLOCK_REALTIME, False)")["loops"]
    assert loop["on_time"] + loop["late"] >= 19


def test_a_timer_that_counts_from_1970_is_left_on_the_calendar(press):
    report = run_timers(press, "count(time.CLOCK_REALTIME, True, 0)")
    assert report == {"loops": [], "unfit_period_ns": 10 * MS, "steered_period_ns": 0,
                      "relative_period_ns": 0, "signals": 0, "on_schedule": False}


@pytest.mark.parametrize("absolute", [False, True])
def test_a_timer_on_boottime_is_moved_in_a_guest_that_has_slept(press, absolute):
    slept = ["unshare", "--user", "--map-root-user", "--time", "--boottime", 3600, "--kill-child"]
    [loop] = run_timers(press, f"count(time.CLOCK_BOOTTIME, {absolute})", wrapper=slept)["loops"]
    assert loop["on_time"] + loop["late"] >= 19


def test_a_slow_timer_does_not_hold_up_the_thread_until_its_first_tick(press):
    _, slow = run_timers(press, """
fast = start_timer(time.CLOCK_MONOTONIC, False, PERIOD)
expiries(fast)
due = time.monotonic_ns() + PERIOD
assert expiries(start_timer(time.CLOCK_MONOTONIC, True, due, 86400 * 10**9)) == 1
assert time.monotonic_ns() >= due
""", "86400s")["loops"]
    assert (slow["off_schedule"], slow["on_time"]) == (1, 0)


@pytest.mark.parametrize("case", ["set_again_and_again", "read_by_many_threads", "read_by_two_processes",
                                  "forked_within_a_read", "handler_within_a_read", "stopped_within_a_read",
                                  "put_off_within_a_read", "put_off_through_a_duplicate", "little_to_spare",
                                  "slow", "overruns_once", "drained", "pulses",
                                  "read_through_a_duplicate", "read_by_readv", "polled_unseen",
                                  "read_through_an_older_duplicate", "duplicated_before_it_is_set",
                                  "outlives_its_numbers", "another_gets_a_duplicates_number",
                                  "read_by_preadv2", "put_off_by_a_child", "replaced_in_a_vforked_child"])
def test_timers(press, case):
    assert report_of(press, TIMERS, case)["loops"]


def test_an_ignored_signal_does_not_end_epoll(press):
    report_of(press, TIMERS, "epoll_is_ended_only_by_a_handler")


def test_epoll_times_out_punctually_beside_a_timer(press):
    report_of(press, TIMERS, "epoll_times_out")


def test_a_polled_timer_is_ready_only_when_due_though_the_kernels_clock_gains_on_the_way(press):
    run(*under_run(press, "--period=1ms", "--max-error=0", PREFIX / "tests/other_waits", "-5", "poll"),
        timeout=60)
