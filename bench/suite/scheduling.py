"""The cores, weight and priority of what runs on a full host."""

import os
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

SLOW_S = 0.1
# The most that a session can have: 87 times the usual weight, where cotime.slice has 100.
WEIGHTY = ("sh", "-c", 'echo -20 >/proc/self/autogroup && exec "$@"', "sh")
TOP_PRIORITY = ("chrt", "--fifo", "99")


def permitted(wrapper: Sequence[str]) -> bool:
    return subprocess.run([*wrapper, "true"], start_new_session=True, capture_output=True).returncode == 0


def confined(cores: Sequence[int], real_time: bool = False) -> list[str]:
    """A wrapper that starts at normal priority. With `real_time` it keeps the suite's right to raise that."""
    capability = "--bounding-set -sys_nice" if os.geteuid() == 0 else ""
    limits = "" if real_time else f"{capability} prlimit --rtprio=0 --nice=0"
    return shlex.split(f"chrt --other 0 setpriv --pdeathsig KILL {limits} "
                       f"taskset --cpu-list {','.join(map(str, cores))}")


def loop(body: str = ":") -> str:
    """It ends with this process, however that ends."""
    return f"while kill -0 {os.getpid()}; do {body}; done"


@contextmanager
def named_if_slow(step: str, expected_s: float = 0) -> Iterator[None]:
    """Says whether this thread then ran, or waited for a core. For the rest of the time it was blocked."""
    def spent() -> list[float]:
        on_a_core, ready, _ = Path("/proc/thread-self/schedstat").read_text().split()
        return [time.monotonic(), int(on_a_core) / 1e9, int(ready) / 1e9]

    before = spent()
    yield
    took, ran, waited = (late - early for early, late in zip(before, spent()))
    if took > expected_s + SLOW_S:
        print(f"{step} took {took:.2f} s, ran for {ran:.2f} and was ready for {waited:.2f}", file=sys.stderr)


@contextmanager
def punctual() -> Iterator[None]:
    """Puts this thread and its commands above the load, if permitted, so that its faults land on time."""
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    try:
        yield
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
