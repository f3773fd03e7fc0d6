"""What loops under `cotime run` do, and are told, when the clock loses its trust or has none yet."""

import errno
import json
import os
import select
import signal
import socket
import subprocess
import sys
import time

import pytest
from controller import (MS, PERIODIC, SLEEPS, TIMERS, WAYS, Controller, Tick, clock_offset, in_phase,
                        start_locked, ticks_in_phase, under_run)
from rig import PREFIX, cotime, run, wait_for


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
    before = {thread: clock_offset(ticks_in_phase(controller, thread, period))
              for thread, period in periods.items()}
    press.kill(press.daemon)
    press.on_host("mark", "press")
    press.start_daemon("off", "--identity", "other", env=os.environ | {
        "OTHER_RAW": f"{ahead} 0", "LD_PRELOAD": str(PREFIX / "tests/other-host.so")})
    if ahead < 0:
        wait_for(lambda: press.in_guest("press", "status")["needs_new_epoch"], 20, "wait for a new epoch")
        controller.next_ticks(20, 1, periods[1])
        press.in_guest("press", "new-epoch")
    for thread, period in periods.items():
        after = clock_offset(ticks_in_phase(controller, thread, period, -ahead))
        assert abs(after - before[thread]) < 50 * MS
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
    assert abs(clock_offset(ticks[-100:]) - clock_offset(ticks[:100])) < 50 * MS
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


def test_a_slow_loop_beside_a_fast_one_keeps_its_tick_through_a_marker(press):
    process = start_locked(press, SLEEPS, "slow_beside_fast")
    press.daemon.send_signal(signal.SIGSTOP)
    press.on_host("mark", "press")
    time.sleep(0.3)
    press.daemon.send_signal(signal.SIGCONT)
    press.in_guest("press", "wait")
    process.stdin.close()
    assert process.wait(60) == 0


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
