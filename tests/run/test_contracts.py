"""Programs with several loops, timers, modules and children get from `cotime run` what the kernel gives."""

import errno
import json
import select
import signal
import socket
import subprocess
import sys
import time

import pytest
from controller import MS, Controller, ticks_in_phase, under_run
from rig import PREFIX, run, wait_for

SLEEPS, TIMERS = PREFIX / "tests/sleep_cases", PREFIX / "tests/timer_cases"


def report_of(plant, *program, period="1ms"):
    log = run(*under_run(plant, "--json", "--period", period, *program), timeout=60).stderr
    return json.loads(log.splitlines()[-1])


def start_locked(plant, *words):
    process = plant.start(*under_run(plant, "--period", "1ms", *words), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True)
    assert process.stdout.readline() == "locked\n"
    return process


@pytest.mark.parametrize("case", ["same_deadlines", "begins_again", "begins_again_beside_its_like", "stages",
                                  "executes", "little_to_spare", "fast_after_slow", "crowded 20", "crowded 1",
                                  "pulses sleep", "restarts_beside_chores", "speeds_up",
                                  "jumps_out", "heavy_but_once",
                                  "starts_beside_a_follower_with_no_slack"])
def test_loops_that_sleep(press, case):
    assert report_of(press, SLEEPS, *case.split())["loops"]


@pytest.mark.parametrize("case", ["set_again_and_again", "read_by_many_threads", "read_by_two_processes",
                                  "forked_within_a_read", "handler_within_a_read", "stopped_within_a_read",
                                  "put_off_within_a_read", "put_off_through_a_duplicate", "little_to_spare",
                                  "slow", "tight", "overruns_once", "drained", "pulses",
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


@pytest.mark.parametrize("case", ["absolute_sleep", "relative_sleep", "futex", "timerfd", "timer", "readv",
                                  "epoll", "unreadable_set", "unwritable_set"])
def test_a_bad_pointer_is_refused_as_the_kernel_refuses_it(press, case):
    run(PREFIX / "tests/bad_pointers", case, timeout=60)
    report_of(press, PREFIX / "tests/bad_pointers", case)


def test_a_polled_timer_is_ready_only_when_due_though_the_kernels_clock_gains_on_the_way(press):
    run(*under_run(press, "--period=1ms", "--max-error=0", PREFIX / "tests/other_waits", "-5", "poll"),
        timeout=60)


@pytest.mark.parametrize("case, period", [("fraction", "80ms"), ("skips_at_random", "1ms")])
def test_a_small_fraction_of_the_period_is_one_loop_with_ticks_of_its_own(press, case, period):
    assert len(report_of(press, SLEEPS, case, period=period)["loops"]) == 1


@pytest.mark.parametrize("case", ["trains_beside_a_servo", "train_resumes_beside_a_servo"])
def test_trains_of_a_faster_loop_leave_the_clock_to_the_loop_that_was_named(press, case):
    assert report_of(press, SLEEPS, case, period="100ms")["loops"]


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


def test_a_slow_loop_beside_a_fast_one_keeps_its_tick_through_a_marker(press):
    process = start_locked(press, SLEEPS, "slow_beside_fast")
    press.daemon.send_signal(signal.SIGSTOP)
    press.on_host("mark", "press")
    time.sleep(0.3)
    press.daemon.send_signal(signal.SIGCONT)
    press.in_guest("press", "wait")
    process.stdin.close()
    assert process.wait(60) == 0


def test_a_thread_may_be_cancelled_anywhere_in_a_replaced_call(press):
    assert report_of(press, PREFIX / "tests/cancelled")["loops"]


def test_a_module_may_wait_for_a_thread_as_it_is_loaded(press):
    report_of(press, SLEEPS, "loads", PREFIX / "tests/waiting-driver.so")


def test_the_preloaded_library_brings_no_runtime_of_the_compiler(press):
    mapped = run(*under_run(press, "--period", "1ms", "cat", "/proc/self/maps")).stdout
    assert "libcotime-run.so" in mapped and "libstdc++" not in mapped and "libgcc_s" not in mapped


def test_a_program_with_address_sanitizer_starts(press, tmp_path):
    run("cc", "-fsanitize=address", "-xc", "-", "-o", tmp_path / "checked", input="int main() { return 7; }")
    run("setarch", "-R", *under_run(press, "--period", "1ms", tmp_path / "checked"), expect=7, timeout=60)


@pytest.mark.parametrize("wrapper", [[], ["unshare", "--user", "--map-root-user", "--pid", "--kill-child"]],
                         ids=["child", "other process ids"])
def test_a_read_that_blocks_is_ended_by_the_signal_long_before_its_tick(press, wrapper):
    process = start_locked(press, "--on-untrusted", "USR1", "--", *wrapper, TIMERS, "blocked_until_signalled")
    press.on_host("mark", "press")
    assert process.wait(60) == 0


def test_a_child_that_starts_with_no_clock_is_told_and_joins_the_schedule_later(press, tmp_path):
    script = f'cd {tmp_path}; touch waits; until [ -e go ]; do sleep 0.01; done 2>&-; exec "$@"'
    controller = Controller(press, ["--period", "1ms", "--on-untrusted", "USR1"], [f"sleep:{MS}"],
                            ["sh", "-c", script, "sh"])
    wait_for((tmp_path / "waits").exists, 60, "start")
    press.kill(press.agents["press"])
    press.clock("press").unlink()
    (tmp_path / "go").touch()
    wait_for(lambda: controller.signals, 20, "signal")
    press.start_agent("press")
    ticks_in_phase(controller)
    controller.finish()


# It finds no page as it starts. Then it may not write the ceiling, and asks a socket that never answers.
WITH_A_DEAF_AGENT = """
mount --bind /dev/null "$0" && mount --bind -o ro "$0.ceiling" "$0.ceiling" &&
mount --bind "$1" "$0.markers" && exec "$2" -c "$3" "$0"
"""
LONGEST_PERIOD = """
import ctypes, os, select, sys, time
libc, fired = ctypes.CDLL(None), [time.monotonic_ns()]
assert libc.umount(os.fsencode(sys.argv[1])) == 0
while not select.select([0], [], [], 0)[0]:
    libc.clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(fired[0] + len(fired) * 10**6, 10**9)), None)
    fired.append(time.monotonic_ns())
print(max(later - sooner for sooner, later in zip(fired, fired[1:])))
"""


def test_a_loop_does_not_wait_for_an_agent_as_it_opens_the_clock(press):
    deaf = press.clock("deaf")
    with socket.create_server(str(deaf), family=socket.AF_UNIX) as agent:
        command = under_run(press, "--period=1ms", "unshare", "--map-root-user", "--mount", "sh", "-c",
                            WITH_A_DEAF_AGENT, press.clock("press"), deaf, sys.executable, LONGEST_PERIOD)
        process = press.start(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert select.select([agent], [], [], 60)[0], "it has not asked"
        assert int(process.communicate(timeout=60)[0]) < 490 * MS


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


def test_the_program_gets_a_services_watchdog_and_sockets(press):
    as_systemd = ["sh", "-c", 'WATCHDOG_PID=$$ LISTEN_PID=$$ SYSTEMD_EXEC_PID=1 exec "$@"', "sh"]
    told = under_run(press, "--period=1ms", "sh", "-c", "echo $$ $WATCHDOG_PID $LISTEN_PID $SYSTEMD_EXEC_PID")
    own, *named = run(*as_systemd, *told, timeout=60).stdout.split()
    assert named == [own, own, "1"]


BLOCKED_IN_MAIN = """
import ctypes, signal, threading, time
def loop():
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
    now = time.monotonic_ns()
    for deadline in range(now - 10**8, now + 2 * 10**8, 10**8):
        result = ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None)
    print(result)

signal.signal(signal.SIGUSR1, lambda *_: None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
threading.Thread(target=loop).start()
"""


def test_the_signal_ends_the_sleep_of_a_thread_that_takes_it_for_the_main_one(press):
    told = run(*under_run(press, "--period", "100ms", "--max-error", "0", "--on-untrusted", "USR1",
                          sys.executable, "-c", BLOCKED_IN_MAIN), timeout=60)
    assert told.stdout == f"{errno.EINTR}\n"
