"""How long this machine's own hypervisor has kept its cores from running."""

import contextlib
import itertools
import math
import os
import threading
import time
from pathlib import Path

from prerequisites import could_not_judge

MOST_STOLEN_S = 0.2  # Half of the outage that a guest must ride out.
SAMPLED_EVERY_S = 0.05


def stolen_from_each(cores):
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return [int(rows[f"cpu{core}"][8]) / os.sysconf("SC_CLK_TCK") for core in cores]


def stolen_seconds(cores):
    return sum(stolen_from_each(cores))


def raw_seconds():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class StolenTime:
    """Notes when time is stolen during a `with` block, so that it excuses only what failed just then.

    A span is `at`, `until` and `start_ns`, which is its run's second 0 on CLOCK_MONOTONIC_RAW.
    """

    def __init__(self, cores):
        self.cores, self.samples, self.over = cores, [], threading.Event()
        self.sampler = threading.Thread(target=self.keep_sampling)

    def __enter__(self):
        self.began = raw_seconds()
        self.sample()
        self.sampler.start()
        return self

    def __exit__(self, *_):
        self.over.set()
        self.sampler.join()
        self.sample()

    def sample(self):
        self.samples.append((raw_seconds() - self.began, stolen_from_each(self.cores)))

    def keep_sampling(self):
        while not self.over.wait(SAMPLED_EVERY_S):
            self.sample()

    def losses(self, at=-math.inf, until=math.inf, start_ns=0):
        """What each core lost between each two samples that touch the span."""
        at, until = (second + start_ns / 1e9 - self.began for second in (at, until))
        return [[now - then for then, now in zip(before, after)]
                for (began, before), (ended, after) in itertools.pairwise(self.samples)
                if ended > at and began < until]

    def during(self, *span):
        """The sum over the cores. It can explain only a count of small delays."""
        return sum(map(sum, self.losses(*span)))

    def frozen_s(self, *span):
        """For how long some core stood still. The few percent that a cloud always takes make no outage."""
        return sum(most for most in map(max, self.losses(*span)) if most > SAMPLED_EVERY_S / 2)


def require_quiet_machine(stolen_s, missed_by_s=0):
    """For a claim about time. A frozen core is an outage that the test does not know of."""
    if stolen_s > max(MOST_STOLEN_S, missed_by_s):
        could_not_judge(f"the hypervisor took {stolen_s:.2f} s from these cores")


@contextlib.contextmanager
def unless_time_was_stolen(stolen_s, missed_by_s=0):
    """A claim that held has been judged, however much was stolen."""
    try:
        yield
    except AssertionError:
        require_quiet_machine(stolen_s, missed_by_s)
        raise
