"""Follows every guest's status with bench/watcher, through the measured build's own library."""

import os
import resource
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

from figures import Figure, Outcome
from harness import Rig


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

    def catch_up(self) -> None:
        *whole, self.unfinished = (self.unfinished + self.lines.read()).split("\n")
        for line in whole:
            guest, at_ns, synced, error_ns = map(int, line.split())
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

    def availability(self, start: float, end: float) -> list[Figure]:
        """The worst guest's. One that is not SYNCED at the start is outside from then on."""
        self.catch_up()
        dropouts = max(sum(start <= at <= end for at in changes[1::2]) for changes in self.changes)
        outside = max(sum(max(0, min(back, end) - max(left, start))
                          for left, back in zip([start, *changes[1::2]], [*changes[0::2], end]))
                      for changes in self.changes)
        never = sum(not changes or changes[0] > end for changes in self.changes)
        return [Figure("dropouts, worst guest", dropouts, target=0, column="dropouts"),
                Figure("time outside SYNCED, worst guest", outside, "s", 0, column="outside"),
                Figure("guests that never were SYNCED", never, target=0, column="never")]

    def outcome(self, error_target_ns: int | None = None) -> Outcome:
        self.catch_up()
        breaches = self.breaches.read_text().splitlines()
        return Outcome([Figure("true error, worst", self.worst_error_ns or None, "ns", error_target_ns,
                               column="error")], True,
                       [f"{len(breaches)} readings broke a promise, first {breaches[0]}"] if breaches else [])


@contextmanager
def watching(rig: Rig, clocks: Sequence[Path], spare_cores: Sequence[int] = ()) -> Iterator[Watch]:
    """With no spare core the watcher asks for real-time priority, so that it sees changes at once."""
    program = rig.tools / "bench/bench_watcher"
    environment = os.environ | rig.with_library()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    changes, breaches = rig.out / "changes.log", rig.out / "breaches.log"
    with changes.open("w") as output, breaches.open("w") as errors, changes.open() as lines, subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "prlimit", f"--nofile={most_files}", program, *clocks],
            stdout=output, stderr=errors, env=environment, start_new_session=True) as watcher:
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
