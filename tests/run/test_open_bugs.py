"""What `cotime run` still gets wrong."""

import json
import os
import subprocess
import sys

import pytest
from controller import MS, Controller, under_run
from known_bug import known_bug, the_bug
from rig import PREFIX, run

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


@known_bug("run-second-loop-finds-itself-late")
def test_each_loop_finds_itself_punctual(press):
    result = run(*under_run(press, "--period", "200ms", sys.executable, "-c", TWO_PHASES), timeout=60)
    with the_bug():
        assert max(json.loads(result.stdout)) < 10 * MS


@known_bug("run-tight-loop-wakes-late")
def test_a_loop_with_little_to_spare_is_on_time(press):
    def share_on_time(period):
        controller = Controller(press, ["--period", "1ms", "--tolerance", "1us"], [f"sleep:{period}"])
        controller.next_ticks(2000, 1, period)
        [loop] = controller.finish()["loops"]
        return loop["on_time"] / (loop["on_time"] + loop["late"])

    roomy, tight = share_on_time(MS), share_on_time(125_000)
    assert roomy > 0
    with the_bug():
        assert tight > roomy / 2 + 0.01


@known_bug("run-busy-loop-is-late-as-it-locks")
def test_a_busy_loop_is_on_time_from_its_third_sleep(press):
    log = run(*under_run(press, "--json", "--period=100ms", "--tolerance=20ms", PREFIX / "tests/sleep_cases",
                         "busy_from_the_start"), timeout=60).stderr
    [loop] = json.loads(log.splitlines()[-1])["loops"]
    with the_bug():
        assert loop["late"] == 0


@known_bug("run-direct-deadlines-are-not-moved")
def test_a_deadline_that_bypasses_the_c_library_is_kept(press):
    command = under_run(press, "--period=1ms", "--max-error=0", PREFIX / "tests/other_waits", "-5", "direct")
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    with the_bug():
        assert "failed: direct" not in result.stderr
    assert result.returncode == 0, result.stderr


@known_bug("run-timer-is-early-through-a-duplicate")
def test_a_timer_that_is_read_unseen_is_not_early(press):
    command = under_run(press, "--period=1ms", PREFIX / "tests/timer_cases", "read_directly")
    for _ in range(5):  # A stall in the last plain read leaves the bell on the tick.
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        with the_bug():
            assert "an expiry came early" not in result.stderr
        assert result.returncode == 0, result.stderr


@known_bug("run-second-loop-finds-itself-late")
@pytest.mark.parametrize("way", ["semaphore", "timer"])
def test_a_second_loops_pulse_keeps_its_width_however_it_is_ended(press, way):
    command = under_run(press, "--period=1ms", PREFIX / "tests/sleep_cases", "pulses", way)
    for _ in range(5):  # A stall of the first loop lets the second lead.
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        with the_bug():
            assert "cut short" not in result.stderr
        assert result.returncode == 0, result.stderr


@known_bug("run-second-loop-finds-itself-late")
def test_a_loop_that_makes_room_gives_no_faster_one_a_tick_twice(press):
    gained = run(*under_run(press, "--period=1ms", PREFIX / "tests/sleep_cases", "crowded", 1), timeout=60)
    with the_bug():
        assert int(gained.stdout) == 0


@known_bug("run-fires-off-phase-as-it-recovers")
def test_a_loop_fires_on_the_old_phase_or_the_new_as_it_recovers(press):
    period, leap = 500 * MS, 420 * MS
    controller = Controller(press, ["--period=500ms"], [f"sleep:{period}"])
    controller.next_ticks(4, 1, period)
    for move in range(1, 6):  # The clock may be trusted again just after a tick, with room for the step.
        press.kill(press.daemon)
        press.on_host("mark", "press")
        ticks = controller.ticks[1, period]
        first = len(ticks)
        press.start_daemon("off", "--identity", f"host-{move}", env=os.environ | {
            "OTHER_RAW": f"{move * (10**10 + leap)} 0", "LD_PRELOAD": str(PREFIX / "tests/other-host.so")})
        press.in_guest("press", "wait")
        controller.next_ticks(2, 1, period)
        with the_bug():
            for tick in ticks[first:]:
                assert min((tick.truth + moves * leap + MS) % period for moves in (move - 1, move)) < 5 * MS
