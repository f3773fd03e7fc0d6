"""How long this machine's own hypervisor has kept its cores from running."""

import contextlib
import os
import threading
import time
from pathlib import Path

from prerequisites import could_not_judge

MOST_STOLEN_S = 0.2  # Half of the outage that a guest must ride out.


def stolen_seconds(cores):
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][8]) for core in cores) / os.sysconf("SC_CLK_TCK")


def raw_seconds():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class StolenTime:
    """Notes when time is stolen during a `with` block, so that it excuses only what failed just then."""

    def __init__(self, cores):
        self.cores, self.samples, self.over = cores, [], threading.Event()
        self.sampler = threading.Thread(target=self.sample)

    def __enter__(self):
        self.began = raw_seconds()
        self.sampler.start()
        return self

    def __exit__(self, *_):
        self.over.set()
        self.sampler.join()

    def sample(self):
        while True:
            last = self.over.is_set()
            self.samples.append((raw_seconds() - self.began, stolen_seconds(self.cores)))
            if last:
                return
            self.over.wait(0.05)

    def during(self, at, until, start_ns):
        """In a span of a run whose second 0 was `start_ns` on CLOCK_MONOTONIC_RAW."""
        at, until = (second + start_ns / 1e9 - self.began for second in (at, until))
        before = [stolen for second, stolen in self.samples if second <= at] or [self.samples[0][1]]
        after = [stolen for second, stolen in self.samples if second >= until] or [self.samples[-1][1]]
        return after[0] - before[-1]


def require_quiet_machine(stolen_s):
    """For a claim about time. A frozen core is an outage that the test does not know of."""
    if stolen_s > MOST_STOLEN_S:
        could_not_judge(f"the hypervisor took {stolen_s:.2f} s from these cores")


@contextlib.contextmanager
def unless_time_was_stolen(stolen_s):
    """A claim that held has been judged, however much was stolen."""
    try:
        yield
    except AssertionError:
        require_quiet_machine(stolen_s)
        raise
