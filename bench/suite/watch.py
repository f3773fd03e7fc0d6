"""Follows every guest's status with bench/watcher, through the measured build's own library."""

import math
import os
import resource
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from statistics import median
from typing import IO

from figures import Figure, Outcome
from harness import Rig

PATIENCE_S = 20


def now() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class Watch:
    def __init__(self, lines: IO[str], breaches: Path, guests: int) -> None:
        self.lines = lines
        self.breaches = breaches
        self.unfinished = ""
        # For each guest, the times at which it entered SYNCED and left it, in turn.
        self.changes: list[list[float]] = [[] for _ in range(guests)]
        self.worst_error_ns = 0
        self.bounds: list[tuple[float, int]] = []  # While SYNCED, with their times.

    def catch_up(self) -> None:
        *whole, self.unfinished = (self.unfinished + self.lines.read()).split("\n")
        for line in whole:
            guest, at_ns, synced, error_ns, *bound_ns = map(int, line.split())
            if synced and bound_ns:
                self.bounds.append((at_ns / 1e9, bound_ns[0]))
            self.worst_error_ns = max(self.worst_error_ns, error_ns)
            if len(self.changes[guest]) % 2 != synced:
                self.changes[guest].append(at_ns / 1e9)

    def wait_until_synced(self, since: float, patience_s: float, marked: float = 0) -> float | None:
        """Seconds until the last guest entered SYNCED, or None. Only an entry after `marked` counts."""
        while now() < since + patience_s:
            time.sleep(0.05)
            self.catch_up()
            if all(len(changes) % 2 and changes[-1] > marked for changes in self.changes):
                return max(changes[-1] for changes in self.changes) - since
        return None

    def availability(self, start: float, end: float, own_faults: Sequence[float] = (),
                     seen_by_others: int = 0) -> list[Figure]:
        """The worst guest's. One that is not SYNCED at the start is outside from then on.

        `own_faults` are when boots and pauses began. Each excuses the next spell outside, if that ends.
        """
        self.catch_up()
        dropouts, outside = seen_by_others, 0.0
        for changes in self.changes:
            spells = list(zip([start, *changes[1::2]], [*changes[0::2], math.inf]))
            for began in own_faults:
                left, back = next((spell for spell in spells if spell[1] > began), (began, math.inf))
                if left >= began and back < math.inf:
                    spells.remove((left, back))
            dropouts = max(dropouts, sum(start < left <= end for left, _ in spells))
            outside = max(outside, sum(max(0, min(back, end) - max(left, start)) for left, back in spells))
        never = sum(not changes or changes[0] > end for changes in self.changes)
        return [Figure("dropouts, worst guest", dropouts, target=0, column="dropouts"),
                Figure("time outside SYNCED, worst guest", outside, "s", 0, column="outside"),
                Figure("guests that never were SYNCED", never, target=0, column="never")]

    def bound(self, start: float, end: float, target_ns: int | None = None) -> Figure:
        self.catch_up()
        bounds = [bound for at, bound in self.bounds if start <= at <= end]
        return Figure("proved bound, median", median(bounds) if bounds else None, "ns", target_ns,
                      column="bound")

    def outcome(self, error_target_ns: int | None = None) -> Outcome:
        self.catch_up()
        breaches = self.breaches.read_text().splitlines()
        return Outcome([Figure("true error, worst", self.worst_error_ns or None, "ns", error_target_ns,
                               column="error")], True,
                       [f"{len(breaches)} readings broke a promise, first {breaches[0]}"] if breaches else [])


@contextmanager
def watching(rig: Rig, clocks: Sequence[Path], spare_cores: Sequence[int] = ()) -> Iterator[Watch]:
    """With no spare core the watcher asks for real-time priority, so that it sees changes at once."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    changes, breaches = rig.out / "changes.log", rig.out / "breaches.log"
    with changes.open("w") as output, breaches.open("w") as errors, changes.open() as lines, subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "prlimit", f"--nofile={most_files}",
             *rig.tool("bench_watcher"), *clocks],
            stdout=output, stderr=errors, start_new_session=True) as watcher:
        try:
            if spare_cores:
                os.sched_setaffinity(watcher.pid, spare_cores)
            else:
                with suppress(PermissionError):
                    os.sched_setscheduler(watcher.pid, os.SCHED_FIFO, os.sched_param(1))
            yield Watch(lines, breaches, len(clocks))
            if watcher.poll() is not None:
                raise ChildProcessError(f"the watcher ended early; see {breaches}")
        finally:
            watcher.kill()
