"""What `cotime run` does to a program's loops, its clock and its other waits."""

import errno
import json
import os
import shutil
import signal
import sys

import pytest
from controller import MS, PERIODIC, Controller, Tick, in_phase, lead, soonest, ticks_in_phase, under_run
from prerequisites import require
from rig import PREFIX, cotime, run, wait_for

WAYS = ["sleep", "timerfd", "epoll"]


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
    assert max(map(lead, loops.values())) - min(map(lead, loops.values())) < 40_000
    assert len(controller.finish()["loops"]) == 3


def test_one_thread_may_serve_several_timers(press):
    controller = Controller(press, ["--period", "1ms"], [f"epoll:{2 * MS}:{7 * MS}"])
    timers = [ticks_in_phase(controller, 1, period) for period in (2 * MS, 7 * MS)]
    assert min(soonest([tick.lateness for tick in ticks]) for ticks in timers) < 40_000
    slow = timers[1][40:50]
    fast = [tick for tick in controller.ticks[1, 2 * MS][:] if slow[0].truth < tick.truth][:35]
    assert abs(lead(fast) - lead(slow)) < 100_000, "the thread has one clock"
    controller.finish()


TIMERS = """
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
    program = [*wrapper, sys.executable, "-c", TIMERS + statements]
    return json.loads(run(*under_run(plant, "--json", "--period", period, *program), timeout=20).stderr)


def test_a_relative_timer_is_moved_though_its_clock_is_the_calendar(press):
    [loop] = run_timers(press, "count(time.CLOCK_REALTIME, False)")["loops"]
    assert loop["on_time"] + loop["late"] >= 19


def test_a_timer_that_counts_from_1970_is_left_on_the_calendar(press):
    report = run_timers(press, "count(time.CLOCK_REALTIME, True, 0)")
    assert report == {"loops": [], "unfit_period_ns": 10 * MS, "signals": 0}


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


def test_a_slow_loop_steps_the_clock_by_less_than_the_given_period(press):
    controller = Controller(press, ["--period", "1ms"], [f"sleep:{101 * MS}"])
    ticks_in_phase(controller, 1, 101 * MS, grid=MS, count=9)
    controller.finish()
    ticks = controller.ticks[1, 101 * MS]
    assert lead(ticks[2:6]) - lead(ticks[:2]) < 2 * MS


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
    assert controller.finish() == {"loops": [], "unfit_period_ns": 1_500_000, "signals": 0}


@pytest.mark.parametrize("way", WAYS)
def test_through_a_pause_a_loop_is_told_once_keeps_its_pace_and_regains_its_phase(press, way):
    controller = Controller(press, ["--period", "1ms", "--on-untrusted", "USR1"], [f"{way}:{MS}"])
    ticks_in_phase(controller)
    assert controller.signals == 0
    press.daemon.send_signal(signal.SIGSTOP)
    press.on_host("mark", "press")
    wait_for(lambda: controller.signals, 20, "signal")
    ticks = controller.next_ticks(200)
    assert ticks[-1].truth - (ticks[0].truth - ticks[0].lateness) > 198 * MS
    assert controller.signals == 1
    press.daemon.send_signal(signal.SIGCONT)
    ticks_in_phase(controller)
    [loop] = controller.finish()["loops"]
    assert loop["untrusted"] >= 199


@pytest.mark.parametrize("ahead_s", [1000, -10])
def test_after_a_move_loops_take_the_new_hosts_phase_and_their_clock_does_not_leap(press, ahead_s):
    periods, ahead = {1: 2 * MS, 2: 3 * MS}, ahead_s * 10**9 + 400_000
    controller = Controller(press, ["--period", "1ms", "--on-untrusted", "USR1"],
                            map("{}:{}".format, WAYS, periods.values()))
    before = {thread: lead(ticks_in_phase(controller, thread, period)) for thread, period in periods.items()}
    press.kill(press.daemon)
    press.on_host("mark", "press")
    press.start_daemon("off", "--identity", "other", env=os.environ | {
        "OTHER_RAW": f"{ahead} 0", "LD_PRELOAD": str(PREFIX / "tests/other-host.so")})
    if ahead < 0:
        wait_for(lambda: press.in_guest("press", "status")["needs_new_epoch"], 20, "wait for a new epoch")
        controller.next_ticks(20, 1, periods[1])
        press.in_guest("press", "new-epoch")
    for thread, period in periods.items():
        assert abs(lead(ticks_in_phase(controller, thread, period, -ahead)) - before[thread]) < 50 * MS
    assert controller.signals > 0
    controller.finish()


PAUSE = """
seconds = 6
guests = 1
seed = 1
group = [{frequency_ppm = [80, 80], oscillator = "shared"}]
event = [{kind = "pause", counter = "frozen", at = 1.5, until = 2.0004}]
"""


def test_after_a_frozen_pause_a_loop_regains_its_phase_with_no_burst(tmp_path):
    """Here the kernel's clock runs on through the pause, so the program's should stay beside the true one."""
    (tmp_path / "pause.toml").write_text(PAUSE)
    cotime("sim", tmp_path / "pause.toml", "--out", tmp_path / "out", "--app",
           f"sleep 60 | {PREFIX}/bin/cotime run --period 1ms {PERIODIC} sleep:{MS} >{tmp_path}/ticks")
    ticks = [Tick(*map(int, line.split()[2:])) for line in (tmp_path / "ticks").read_text().splitlines()]
    assert abs(lead(ticks[-100:]) - lead(ticks[:100])) < 50 * MS
    assert any(in_phase(ticks[first:first + 100], MS) for first in range(2100, len(ticks) - 100, 100))


def test_a_program_that_starts_before_the_clock_is_set_gets_its_phase_later(plant):
    plant.start_agent("press")
    plant.wait_until("press", "UNSYNCED")
    controller = Controller(plant, ["--period", "1ms", "--on-untrusted", "USR1"], [f"sleep:{MS}"])
    wait_for(lambda: controller.signals, 20, "signal")
    controller.next_ticks(20)
    plant.start_daemon()
    ticks_in_phase(controller)
    assert controller.finish()["loops"][0]["untrusted"] >= 19
    assert "the clock is UNSYNCED" in controller.log


TOLD = """
import ctypes, os, signal, sys, time
def sleep(deadline):
    return ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None)

signal.signal(signal.SIGUSR1, signal.SIG_IGN if sys.argv[1] == "ignored" else lambda *_: None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1] * (sys.argv[1] == "blocked"))
now = time.monotonic_ns()
result = [sleep(now + tick * 10**8) for tick in (-1, 0, 1)][-1]
if os.fork() == 0:
    os._exit(sleep(now + 2 * 10**8))
print(result, os.waitstatus_to_exitcode(os.wait()[1]))
"""


@pytest.mark.parametrize("action, result", [("handled", errno.EINTR), ("ignored", 0), ("blocked", 0)])
def test_the_signal_of_lost_trust_ends_a_sleep_as_any_other_does_in_each_process(press, action, result):
    told = run(*under_run(press, "--period", "100ms", "--max-error", "0", "--on-untrusted", "USR1",
                          sys.executable, "-c", TOLD, action), timeout=60)
    assert told.stdout == f"{result} {result}\n"


def test_the_report_names_the_clock_if_its_signal_ended_the_program(press):
    def report(*options):
        return run(*under_run(press, *options, "--period", "100ms", "--max-error", "0",
                              "--on-untrusted", "TERM", sys.executable, "-c", TOLD, "handled"),
                   expect=-signal.SIGTERM, timeout=60).stderr

    assert "the clock was not trusted, so the program was sent signal 15, once" in report()
    assert json.loads(report("--json").splitlines()[-1])["signals"] == 1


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


@pytest.mark.parametrize("offset_s", [3600, -5])
def test_other_waits_end_on_time_however_far_the_clock_has_drifted(press, offset_s):
    run(*under_run(press, "--period", "1ms", PREFIX / "tests/other_waits", offset_s), timeout=60)


PYTHON = """
import asyncio, ctypes, os, queue, signal, threading, time
libc = ctypes.CDLL(None)

def loop(ticks, period=10_000_000):
    global deadline
    for _ in range(ticks):
        deadline += period
        if libc.clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None):
            return "interrupted"
        assert time.monotonic_ns() >= deadline

def wait_in_every_way():
    for wait in (time.sleep, threading.Event().wait, lambda span: asyncio.run(asyncio.sleep(span))):
        start = time.monotonic()
        wait(0.05)
        done.put(time.monotonic() - start)

done, deadline = queue.Queue(), time.monotonic_ns()
loop(5)
threads = [threading.Thread(target=wait_in_every_way) for _ in range(4)]
[thread.start() for thread in threads]
loop(20)
wait_in_every_way()
[thread.join() for thread in threads]
assert min(done.get(block=False) for _ in range(15)) > 0.0499
if os.fork() == 0:
    loop(30)
    os._exit(0)
loop(30)
assert os.wait()[1] == 0
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.013, 0.013)
assert loop(1000) == "interrupted"
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_a_python_program_with_a_loop_may_use_threads_forks_and_signals(press):
    log = run(*under_run(press, "--period", "10ms", sys.executable, "-c", PYTHON), timeout=60).stderr
    assert log.count("every 10.0 ms") == 2, log


JAVA = """
import java.util.concurrent.*;

public class Waits {
  interface Wait { void run() throws Exception; }

  public static void main(String[] arguments) throws Exception {
    var pool = Executors.newScheduledThreadPool(4);
    var results = new java.util.ArrayList<Future<Long>>();
    for (Wait wait : new Wait[] {() -> Thread.sleep(50),
                                 () -> new Semaphore(0).tryAcquire(50, TimeUnit.MILLISECONDS),
                                 () -> { synchronized (results) { results.wait(50); } }}) {
      results.add(pool.schedule(() -> {
        long shortest = Long.MAX_VALUE;
        for (int i = 0; i < 10; ++i) {
          long start = System.nanoTime();
          wait.run();
          shortest = Math.min(shortest, System.nanoTime() - start);
        }
        return shortest;
      }, 10, TimeUnit.MILLISECONDS));
    }
    for (var result : results) System.out.println(result.get());
    pool.shutdown();
  }
}
"""
# Its third deadline is 0.9 s after a tick, so it puts the run's clock that far ahead of the kernel's.
STEP = """
import ctypes, time
first = time.monotonic_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) % 10**9 - 2_100_000_000
for deadline in range(first, first + 3 * 10**9, 10**9):
    ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None)
"""


def test_the_timed_waits_of_java_last_as_long_as_they_should(press, tmp_path):
    require(shutil.which("javac"), "Java")
    (tmp_path / "Waits.java").write_text(JAVA)
    result = run(*under_run(press, "--period", "1s", "sh", "-c", '"$0" -c "$1" && java Waits.java',
                            sys.executable, STEP), cwd=tmp_path, timeout=120)
    assert "every 1.00 s" in result.stderr
    assert [50 * MS <= int(span) < 800 * MS for span in result.stdout.split()] == [True] * 3, result.stdout
