"""What goes wrong on a full host while its steady guests work. None of it may cost them a dropout."""

import os
import signal
import time
from collections import deque
from collections.abc import Iterator
from statistics import median

from applications import LIGHT
from by_hand import Gate, Process, cpu_seconds
from figures import Figure
from full_host import FullHost
from scheduling import named_if_slow
from watch import now

CRASHES_PER_S = 2
GUESTS_FOR_A_BOOT_PER_S = 8
VISIT_S = 3  # So that a visitor which is never SYNCED was later than promised.


class Schedule:
    """Yields at a steady rate, and notes how late the work of each turn was finished."""

    def __init__(self, per_s: float, seconds: float) -> None:
        self.per_s = per_s
        self.turns = max(1, round(per_s * seconds))
        self.late_s = 0.0
        self.start = now()

    def __iter__(self) -> Iterator[int]:
        self.start = now()
        for turn in range(self.turns):
            self.due = self.start + (turn + 1) / self.per_s
            with named_if_slow("the sleep", wait := max(0, self.due - now())):
                time.sleep(wait)
            yield turn

    def landed(self) -> None:
        self.late_s = max(self.late_s, now() - self.due)

    def figures(self, what: str) -> list[Figure]:
        return [Figure(what, self.turns / (now() - self.start), "/s", beside=f"asked {self.per_s:g}",
                       column="faults"),
                Figure("the latest of them was late by", 1e3 * self.late_s, "ms", column="late")]


def crash_loop(host: FullHost, seconds: float) -> list[Figure]:
    """As its unit does, it starts the daemon again as soon as the last one is gone."""
    schedule = Schedule(CRASHES_PER_S, seconds)
    for _ in schedule:
        with named_if_slow("counting the CPU"):
            host.dead_daemons_cpu_s += cpu_seconds(host.daemon.pid)
        with named_if_slow("the kill"):
            host.kill_daemon()
        with named_if_slow("the start"):
            host.start_daemon()
        schedule.landed()
        with named_if_slow("the next launch"):
            host.prepare_daemon()
    return schedule.figures("crashes and relaunches of the daemon")


def churn(host: FullHost, seconds: float) -> list[Figure]:
    """Further guests boot, run a light application, and lose power. Every other one's region is then deleted.

    The last of them stay until the run ends.
    """
    schedule = Schedule(len(host.agents) / GUESTS_FOR_A_BOOT_PER_S, seconds)
    first = len(host.clocks)
    waiting: deque[Gate] = deque()
    visitors: list[Process] = []
    dying: list[Process] = []
    booted: dict[int, float] = {}
    gone = []

    def prepare() -> None:
        waiting.append(host.gate())
        visitors.append(host.prepare_guest(host.add_guest(), waiting[-1], LIGHT))

    while len(visitors) < min(schedule.turns, schedule.per_s / 2):
        prepare()
    for turn in schedule:
        booted[first + turn] = now()
        waiting.popleft().open()
        if (leaver := turn - round(VISIT_S * schedule.per_s)) >= 0:
            os.killpg(visitors[leaver].pid, signal.SIGKILL)
            dying = [process for process in (*dying, visitors[leaver]) if process.poll() is None]
            gone.append(first + leaver)
        schedule.landed()
        if (removed := leaver - round(schedule.per_s / 2)) >= 0 and removed % 2:
            (host.shared / f"regions/guest-g{first + removed}").unlink(missing_ok=True)
        if len(visitors) < schedule.turns:
            prepare()
    figures = schedule.figures("boots of other guests")
    tallies = host.applications.tallies(booted)
    waits = [tally.first_synced_ns / 1e9 - booted[guest]
             for guest, tally in tallies.items() if tally.first_synced_ns]
    all_synced = waits and all(tallies[guest].first_synced_ns for guest in gone)
    return [*figures,
            Figure("the slowest of those to be SYNCED", max(waits) if all_synced else None, "s", 3,
                   column="newcomer"),
            Figure("the median", median(waits) if waits else None, "s"),
            Figure("dropouts of those, in all", sum(tally.dropouts for tally in tallies.values()), target=0,
                   column="theirs")]
