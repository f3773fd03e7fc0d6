"""The cores, weight and priority of what runs on a full host."""

import os
import shlex
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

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
def punctual() -> Iterator[None]:
    """Puts this thread and its commands above the load, if permitted, so that its faults land on time."""
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    try:
        yield
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
