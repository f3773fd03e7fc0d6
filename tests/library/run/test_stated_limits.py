"""The known issues of `cotime run` stay within the limits that the manual states."""

import json
import subprocess
import sys

import pytest
from controller import MS, SLEEPS, TIMERS, Controller, soonest, under_run
from known_bug import known_bug, the_bug
from rig import PREFIX, run, wait_for

TWO_PHASES = """
import ctypes, threading, time
PERIOD = 200_000_000
def loop(deadline):
    lateness = []
    for _ in range(7):
        deadline += PERIOD
        ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None)
        lateness.append(time.monotonic_ns() - deadline)
    least.append(min(lateness[4:]))

least, start = [], time.monotonic_ns()
threads = [threading.Thread(target=loop, args=[start + phase]) for phase in (0, PERIOD // 2)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
print(least)
"""


def complains(command, complaint):
    """The program checks the stated limit first. Any other complaint, or a crash, is a real failure."""
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == (1 if complaint in result.stderr else 0), result.stderr
    return complaint in result.stderr


@known_bug("run-second-loop-finds-itself-late")
def test_each_loop_finds_itself_punctual(press):
    result = run(*under_run(press, "--period", "200ms", sys.executable, "-c", TWO_PHASES), timeout=60)
    first, second = sorted(json.loads(result.stdout))
    assert first < 10 * MS and second < 200 * MS, "one is punctual, and the other late by under a period"
    with the_bug():
        assert second < 10 * MS


def wakes_for_ticks(ticks, period):
    """Its deadlines lie on ticks. The kernel wakes it after its timer slack, which is 50 us."""
    deadlines = [(tick.truth - tick.lateness + 5000) % period for tick in ticks]
    return soonest(deadlines) < 10_000 and soonest([tick.lateness for tick in ticks]) < 100_000


@known_bug("run-tight-loop-wakes-late")
def test_a_loop_with_little_to_spare_is_on_time(press):
    def share_on_time(period):
        controller = Controller(press, ["--period", "1ms", "--tolerance", "1us"], [f"sleep:{period}"])
        controller.next_ticks(2000, 1, period)
        wait_for(lambda: wakes_for_ticks(controller.next_ticks(100, 1, period), period), 20, "phase")
        [loop] = controller.finish()["loops"]
        return loop["on_time"] / (loop["on_time"] + loop["late"])

    roomy, tight = share_on_time(MS), share_on_time(125_000)
    assert roomy > 0
    with the_bug():
        assert tight > roomy / 2 + 0.01


@known_bug("run-direct-deadlines-are-not-moved")
def test_a_deadline_that_bypasses_the_c_library_is_kept(press):
    command = under_run(press, "--period=1ms", "--max-error=0", PREFIX / "tests/other_waits", "-2", "direct")
    is_early = complains(command, "failed: direct")
    with the_bug():
        assert not is_early


@known_bug("run-timer-is-early-through-a-duplicate")
def test_a_timer_that_is_read_unseen_is_not_early(press):
    command = under_run(press, "--period=1ms", TIMERS, "read_directly")
    # A stall in the last plain read leaves the kernel's expiry on the tick.
    is_early = any(complains(command, "an expiry came early") for _ in range(5))
    with the_bug():
        assert not is_early


@known_bug("run-second-loop-finds-itself-late")
@pytest.mark.parametrize("way", ["semaphore", "timer"])
def test_a_second_loops_pulse_keeps_its_width_however_it_is_ended(press, way):
    command = under_run(press, "--period=1ms", SLEEPS, "pulses", way)
    # A stall of the first loop lets the second lead.
    is_cut = any(complains(command, "cut short") for _ in range(5))
    with the_bug():
        assert not is_cut


@known_bug("run-second-loop-finds-itself-late")
def test_a_loop_that_makes_room_gives_no_faster_one_a_tick_twice(press):
    gained = run(*under_run(press, "--period=1ms", SLEEPS, "crowded", 1), timeout=60)
    assert int(gained.stdout) < 20, "the steps add up to less than the slower loop's period"
    with the_bug():
        assert int(gained.stdout) == 0
