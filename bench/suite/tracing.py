"""Records with perf what the cores run, and when each thread wakes, runs and sleeps."""

import os
import re
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

SAMPLES_PER_S = 499
RUNNING, READY, BLOCKED, ASLEEP = "running", "ready", "blocked", "asleep"
# By the kernel's letter for a thread that leaves its core. A blocked thread waits for a disk or a lock.
STATES = {"R": READY, "D": BLOCKED}
SWITCH = re.compile(r"([\d.]+): .*prev_pid=(\d+) \S+ prev_state=(\w).* next_pid=(\d+)")
WAKING = re.compile(r"([\d.]+): .* pid=(\d+) prio")
FRAME = re.compile(r"\s+ffff[0-9a-f]+ (\w+)$")
# These wait on behalf of their callers.
WAITERS = re.compile("schedule|rwsem|mutex|down_|wait|_lock|lock_|perf_trace|traceiter")
SAMPLE = re.compile(r" *(.*?) +(-?\d+)/(-?\d+) +\[(\d+)\] +([\d.]+): +cpu-clock: +([0-9a-f]+) (.*)")


class Change(NamedTuple):
    at: float
    thread: int
    state: str


class Block(NamedTuple):
    """The function of the kernel in which a thread has just become blocked."""

    thread: int
    function: str


class Sample(NamedTuple):
    at: float
    core: int
    process: int
    thread_name: str
    in_kernel: bool
    function: str


class Tracer:
    def __init__(self, file: Path, cores: Iterable[int]) -> None:
        self.file = file
        orders, self.orders = os.pipe()
        self.answers, answers = os.pipe()
        self.perf = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "perf", "record", "--quiet", "--output", file, "--no-buildid",
             "--cpu", ",".join(map(str, set(cores))), "--clockid", "CLOCK_MONOTONIC_RAW",
             "--mmap-pages", "32M", "--delay", "-1", "--control", f"fd:{orders},{answers}",
             "--event", f"cpu-clock/period={10**9 // SAMPLES_PER_S},name=cpu-clock/",
             "--event", "sched:sched_switch,sched:sched_waking,sched:sched_wakeup_new",
             "--event", "sched:sched_switch/call-graph=fp,max-stack=12/", "--filter", "prev_state & 2"],
            pass_fds=(orders, answers), start_new_session=True)
        os.close(orders)
        os.close(answers)

    def order(self, word: str) -> None:
        os.write(self.orders, f"{word}\n".encode())
        if not os.read(self.answers, 16):
            raise ChildProcessError("perf cannot record; it needs root, and the scheduler's tracepoints")

    @contextmanager
    def recording(self) -> Iterator[None]:
        self.order("enable")
        yield
        self.order("disable")

    def stop(self) -> None:
        self.perf.terminate()
        self.perf.wait()
        os.close(self.orders)
        os.close(self.answers)

    def events(self) -> Iterator[Change | Block | Sample]:
        """In the order of time. It comes after stop()."""
        with subprocess.Popen(["perf", "script", "--input", self.file, "--ns", "--show-lost-events",
                               "--fields", "trace:time,event,trace,ip,sym",
                               "--fields", "sw:comm,pid,tid,cpu,time,event,ip,sym"],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True,
                              errors="replace") as script:
            blocked = None
            for line in script.stdout or ():
                if line.startswith("\t"):
                    if blocked and (found := FRAME.match(line)) and not WAITERS.search(found[1]):
                        yield Block(blocked, found[1])
                        blocked = None
                elif "sched_switch:" in line and (found := SWITCH.search(line)):
                    blocked = int(found[2])  # If it is, the switch comes twice, once with its stack.
                    yield Change(float(found[1]), int(found[2]), STATES.get(found[3], ASLEEP))
                    yield Change(float(found[1]), int(found[4]), RUNNING)
                elif "sched_wak" in line and (found := WAKING.search(line)):
                    yield Change(float(found[1]), int(found[2]), READY)
                elif found := SAMPLE.match(line):
                    yield Sample(float(found[5]), int(found[4]), int(found[2]), found[1],
                                 found[6].startswith("ffff"), found[7])
                elif "PERF_RECORD_LOST" in line:
                    raise ChildProcessError("perf could not keep up, and lost events")
