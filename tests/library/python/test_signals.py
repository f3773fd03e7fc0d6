"""Signals to a Python program that waits in its main thread."""

import os
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from rig import WITH_BINDING, run, wait_for

PPOLL = "271 "
PROGRAM = """
import cotime, os, signal, sys, threading
signal.signal(signal.SIGUSR1, lambda *_: None)
for _ in range(int(sys.argv[2])):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
clock = cotime.Clock(sys.argv[1])
while True:
    outcome, _ = clock.wait_until(2**62, 0, cotime.UNBOUNDED)
    os.write(1, b"i" if outcome is cotime.Outcome.INTERRUPTED else b"?")
"""
TAKEN_BY_ANOTHER_THREAD = """
import cotime, os, signal, sys, threading, time
handled = []
signal.signal(signal.SIGUSR1, lambda *_: handled.append(True))
heard, told = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(told)
clock = cotime.Clock(sys.argv[1])
deadline = clock.now().time_ns + 10 * 10**9
cycle = clock.cycle(3600 * 10**9, deadline % (3600 * 10**9), 0, cotime.UNBOUNDED)
def take():
    while not open(f"/proc/{os.getpid()}/syscall").read().startswith(sys.argv[3]):
        time.sleep(0.001)
    signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
thread = threading.Thread(target=take)
thread.start()
woke = cycle.wait() if sys.argv[2] == "cycle" else clock.wait_until(deadline, 0, cotime.UNBOUNDED)
thread.join()
assert woke.outcome is cotime.Outcome.INTERRUPTED, woke
assert handled == [True]
assert os.read(heard, 10) == bytes([signal.SIGUSR1])
assert signal.set_wakeup_fd(-1) == told
"""
OPENS_FILES = """
import cotime, ctypes, os, signal, sys, threading, time
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
signal.signal(signal.SIGUSR1, lambda *_: None)
def take(send=ctypes.CDLL(None)["raise"]):
    while True:
        send(signal.SIGUSR1)
threading.Thread(target=take, daemon=True).start()
clock = cotime.Clock(sys.argv[1])
end, written = time.monotonic() + 8, 0
while time.monotonic() < end and not written:
    clock.wait_until(clock.now().time_ns + 200_000, 0, cotime.UNBOUNDED)
    files = [os.memfd_create("empty") for _ in range(2)]
    time.sleep(0.0001)
    for file in files:
        written += os.fstat(file).st_size
        os.close(file)
print(written, flush=True)
os._exit(0)
"""
REUSES_THE_PIPES_NUMBERS = """
import cotime, os, sys, threading
clock = cotime.Clock(sys.argv[1])
threading.Thread(target=threading.Event().wait, daemon=True).start()
def descriptors():
    return {number for number in range(64) if os.path.exists(f"/proc/self/fd/{number}")}
before = descriptors()
clock.wait_until(0, 0, cotime.UNBOUNDED)
pipe = descriptors() - before
assert len(pipe) == 2, "a handler that is held up would write to a number that is free"
file = os.memfd_create("file")
os.write(file, b"kept")
os.lseek(file, 0, os.SEEK_SET)
for number in pipe:
    os.dup2(file, number)
woke = clock.wait_until(clock.now().time_ns + 10**7, 10**10, cotime.UNBOUNDED)
assert woke.outcome is cotime.Outcome.ON_TIME, woke
assert os.read(file, 10) == b"kept"
"""
FORKS = """
import cotime, os, signal, sys, threading, time
signal.signal(signal.SIGUSR1, lambda *_: None)
def fork():
    while not open(f"/proc/{os.getpid()}/syscall").read().startswith(sys.argv[2]):
        time.sleep(0.001)
    if os.fork() == 0:
        signal.raise_signal(signal.SIGUSR1)
        os._exit(0)
clock = cotime.Clock(sys.argv[1])
threading.Thread(target=fork, daemon=True).start()
print(clock.wait_until(clock.now().time_ns + 3 * 10**9, 0, cotime.UNBOUNDED).outcome.name)
"""


@pytest.mark.parametrize("others", [0, 1])
def test_every_signal_ends_the_wait(plant, others):
    plant.start_daemon()
    plant.boot("press")
    program = plant.start(sys.executable, "-B", "-c", PROGRAM, plant.clock("press"), others, env=WITH_BINDING,
                          stdout=subprocess.PIPE)
    for sent in range(4000):
        wait_for(lambda: Path(f"/proc/{program.pid}/syscall").read_text().startswith(PPOLL), 20, "wait")
        time.sleep(sent % 100 * 1e-5)
        program.send_signal(signal.SIGUSR1)
        assert select.select([program.stdout], [], [], 5)[0]
        assert os.read(program.stdout.fileno(), 1) == b"i"


@pytest.mark.parametrize("call", ["wait_until", "cycle"])
def test_a_signal_that_another_thread_takes_ends_the_wait_and_reaches_the_event_loop(plant, call):
    plant.start_daemon()
    plant.boot("press")
    run(sys.executable, "-B", "-c", TAKEN_BY_ANOTHER_THREAD, plant.clock("press"), call, PPOLL,
        env=WITH_BINDING, timeout=60)


def test_a_wait_lets_no_signal_write_into_a_file(plant):
    plant.start_daemon()
    plant.boot("press")
    result = run(sys.executable, "-B", "-c", OPENS_FILES, plant.clock("press"), env=WITH_BINDING, timeout=60)
    assert int(result.stdout) == 0


def test_a_childs_signal_does_not_end_the_wait(plant):
    plant.start_daemon()
    plant.boot("press")
    result = run(sys.executable, "-B", "-c", FORKS, plant.clock("press"), PPOLL, env=WITH_BINDING, timeout=60)
    assert result.stdout.strip() != "INTERRUPTED"


def test_a_file_that_took_the_number_of_the_pipe_for_signals_is_left_alone(plant):
    plant.start_daemon()
    plant.boot("press")
    run(sys.executable, "-B", "-c", REUSES_THE_PIPES_NUMBERS, plant.clock("press"), env=WITH_BINDING,
        timeout=60)
