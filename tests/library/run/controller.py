"""Programs under `cotime run`. The plant's reference is CLOCK_MONOTONIC_RAW, which gives true phases."""

import json
import subprocess
import threading
from collections import defaultdict, namedtuple

from rig import PREFIX, run, wait_for

PERIODIC = PREFIX / "tests/periodic"
SLEEPS, TIMERS = PREFIX / "tests/sleep_cases", PREFIX / "tests/timer_cases"
WAYS = ["sleep", "timerfd", "epoll"]
MS = 1_000_000
Tick = namedtuple("Tick", "truth lateness clock_offset")

# Its third deadline is 0.9 s after a tick, so it puts the run's clock that far ahead of the kernel's.
STEP = """
import ctypes, time
first = time.monotonic_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) % 10**9 - 2_100_000_000
for deadline in range(first, first + 3 * 10**9, 10**9):
    ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None)
"""


def under_run(plant, *words, guest="press"):
    return [PREFIX / "bin/cotime", "run", "--clock", plant.clock(guest), *words]


def report_of(plant, *program, period="1ms"):
    log = run(*under_run(plant, "--json", "--period", period, *program), timeout=60).stderr
    return json.loads(log.splitlines()[-1])


def start_locked(plant, *words):
    process = plant.start(*under_run(plant, "--period", "1ms", *words), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True)
    assert process.stdout.readline() == "locked\n"
    return process


def soonest(values):
    """What the best tenth reach. A busy machine delays any number of ticks, but brings none forward."""
    return sorted(values)[len(values) // 10]


def clock_offset(ticks):
    """A stall between the two reads can only add to it."""
    return min(tick.clock_offset for tick in ticks)


def in_phase(ticks, period, phase=0):
    """The clock may be 1 us off. A plain sleep that happened on the phase would be over 50 us late."""
    return soonest([(tick.truth - phase + 1000) % period for tick in ticks]) < 10_000


def ticks_in_phase(controller, thread=1, period=MS, phase=0, grid=None, count=100):
    """A loop that is off the schedule keeps its wrong phase, however long this waits."""
    def look():
        ticks = controller.next_ticks(count, thread, period)
        return in_phase(ticks, grid or period, phase) and ticks

    return wait_for(look, 20, f"phase in thread {thread}")


class Controller:
    def __init__(self, plant, options, threads, wrapper=(), program=PERIODIC, guest="press"):
        command = under_run(plant, "--json", *options, "--", *wrapper, program, *threads, guest=guest)
        self.process = plant.start(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                   stderr=subprocess.PIPE, text=True)
        self.ticks, self.signals = defaultdict(list), 0
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            if line == "signal\n":
                self.signals += 1
            else:
                thread, period, *tick = map(int, line.split())
                self.ticks[thread, period].append(Tick(*tick))

    def next_ticks(self, count, thread=1, period=MS):
        ticks = self.ticks[thread, period]
        first = len(ticks)
        wait_for(lambda: len(ticks) >= first + count or self.process.poll() is not None, 60, "ticks")
        assert self.process.poll() is None, self.process.stderr.read()
        return ticks[first:first + count]

    def finish(self):
        """Returns the report."""
        self.process.stdin.close()
        self.log = self.process.stderr.read()
        assert self.process.wait() == 0, self.log
        self.reader.join()
        return json.loads(self.log.splitlines()[-1])
