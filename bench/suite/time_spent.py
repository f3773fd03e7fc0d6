"""Shows where the time goes while a full host boots, works, resumes from a pause and restarts its daemon.

For each phase it gives the times at which half, 90% and the last of the guests were SYNCED, and what the
cores did until the 90%. It also follows each guest's *path* to SYNCED: its agent's main thread until there is
a timing thread, and then that thread.
"""

import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean

from by_hand import guest_options
from figures import Outcome, spoken
from full_host import FullHost, Layout
from goals import LASTING_S, settle, watched_host
from harness import Rig
from tracing import ASLEEP, BLOCKED, READY, RUNNING, Block, Change, Sample, Tracer
from watch import PATIENCE_S, Watch, now

TIMING_THREAD = "cotime-timing"
STEADY_S = 1
USES = ("agents exchange or spin", "agents compute", "agents wake and sleep", "agents' other threads",
        "responders", "daemon's other threads", "guests' load", "kernel threads and harness", "idle")
STATES = (RUNNING, READY, BLOCKED, ASLEEP)
STEPS = [f"{stage}, {state}" for stage in ("start", "rounds") for state in STATES]


@dataclass
class Phase:
    name: str
    began: float
    synced: list[float]  # For each guest, when it first was. One that never was has the phase's end.
    late: int = 0  # How many never were.
    uses: Counter[str] = field(default_factory=Counter)
    blocks: Counter[str] = field(default_factory=Counter)  # In microseconds, of all paths.
    paths: defaultdict[int, defaultdict[str, float]] = field(
        default_factory=lambda: defaultdict(lambda: defaultdict(float)))

    def __post_init__(self) -> None:
        self.most_synced = quantile(self.synced, 0.9)


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def follow(name: str, watch: Watch, began: float, marked: float = 0) -> Phase:
    watch.wait_until_synced(began, PATIENCE_S, marked)
    entries = [next((at for at in changes[::2] if at > marked), None) for changes in watch.changes]
    end = now()
    return Phase(name, began, [at or end for at in entries], entries.count(None))


def use_of(sample: Sample, daemons: set[int]) -> str:
    timing = sample.thread_name == TIMING_THREAD
    if sample.process in daemons:
        return USES[4 if timing else 5]
    if timing:
        return USES[2 if sample.in_kernel else 0 if "Exchange" in sample.function else 1]
    if sample.thread_name.startswith("cotime-"):
        return USES[3]
    if sample.thread_name in ("sh", "bench_applicati", "bench_controlle"):
        return USES[6]
    return USES[7 if sample.process else 8]


class Paths:
    """Follows each guest's path through the changes, and adds it up in the phases."""

    def __init__(self, host: FullHost, phases: Sequence[Phase], steady: Phase) -> None:
        self.phases, self.steady = phases, steady
        self.guest_of = {agent.pid: guest for guest, agent in enumerate(host.agents)}
        self.timing = {int(name.parent.name): guest for pid, guest in self.guest_of.items()
                       for name in Path(f"/proc/{pid}/task").glob("*/comm") if is_timing(name)}
        self.guest_of |= self.timing
        self.latest = [Change(0, agent.pid, ASLEEP) for agent in host.agents]
        self.blocked_in: dict[int, str] = {}
        self.open_rounds: dict[int, list[float]] = {}
        self.rounds: list[list[float]] = []  # When each woke, its time on a core, and its whole length.

    def take(self, change: Change) -> None:
        guest = self.guest_of.get(change.thread)
        if guest is None or (self.latest[guest].thread in self.timing and change.thread not in self.timing):
            return
        before, self.latest[guest] = self.latest[guest], change
        step = f"{'rounds' if before.thread in self.timing else 'start'}, {before.state}"
        woke = before.state == ASLEEP and change.state != ASLEEP and change.thread in self.timing
        for phase in self.phases:
            if (spent := min(change.at, phase.synced[guest]) - max(before.at, phase.began)) > 0:
                phase.paths[guest][step] += 1e3 * spent
                phase.paths[guest]["wake-ups"] += woke
                if before.state == BLOCKED:
                    phase.blocks[self.blocked_in.get(before.thread, "unknown")] += round(1e6 * spent)
        if woke and self.steady.began <= change.at < self.steady.most_synced:
            self.open_rounds[guest] = [change.at, 0]
        elif round_so_far := self.open_rounds.get(guest):
            round_so_far[1] += (change.at - before.at) * (before.state == RUNNING)
            if change.state == ASLEEP:
                self.rounds.append([*self.open_rounds.pop(guest), change.at - round_so_far[0]])

    def finish(self) -> None:
        for latest in list(self.latest):
            self.take(latest._replace(at=math.inf, state=RUNNING))


def is_timing(name: Path) -> bool:
    try:
        return name.read_text().strip() == TIMING_THREAD
    except OSError:  # It was a thread for the disk, and has ended.
        return False


def row(*cells: object) -> str:
    return "| " + " | ".join(spoken(cell) if isinstance(cell, float) else str(cell) for cell in cells) + " |"


def heading(*cells: str) -> list[str]:
    return ["", row(*cells), "|---" * len(cells) + "|"]


def tables(phases: Sequence[Phase], steady: Phase, rounds: Sequence[Sequence[float]]) -> list[str]:
    lines = heading("SYNCED after, s", "half", "90%", "last", "never")
    lines += [row(phase.name, *(quantile(phase.synced, share) - phase.began for share in (0.5, 0.9, 1)),
                  phase.late) for phase in phases]
    lines += heading("% of the cores, until the 90%", *USES)
    lines += [row(phase.name, *(round(100 * phase.uses[use] / max(1, phase.uses.total()), 1) for use in USES))
              for phase in (*phases, steady)]
    lines += heading("a guest's path, mean ms", *STEPS, "wake-ups")
    for phase in phases:
        guests = sorted(range(len(phase.synced)), key=phase.synced.__getitem__)
        most = len(guests) * 9 // 10
        for name, some in (("first 90%", guests[:most]), ("last 10%", guests[most:])):
            means = (fmean(phase.paths[guest][step] for guest in some) for step in (*STEPS, "wake-ups"))
            lines.append(row(f"{phase.name}, {name}", *(round(mean, 1) for mean in means)))
    lines += heading("blocked in, mean ms", "the kernel's functions")
    lines += [row(phase.name, ", ".join(f"{name} {spoken(us / 1e3 / len(phase.synced))}"
                                        for name, us in phase.blocks.most_common(3)))
              for phase in phases if phase.blocks]
    lines += heading("a steady round, us", "median", "p99")
    for name, index in (("on a core", 1), ("from wake-up to sleep", 2)):
        lengths_us = [1e6 * each[index] for each in rounds]
        lines.append(row(name, quantile(lengths_us, 0.5), quantile(lengths_us, 0.99)))
    return lines


def time_spent(layout: Layout, oscillator: str, rig: Rig) -> Outcome:
    """The guests have no ring, as VMs on the default carrier have none."""
    with ExitStack() as stack:
        host, watch = watched_host(rig, stack, layout, guest_options(rig, oscillator, ring=False))
        tracer = Tracer(host.shared / "perf.data", host.cores + host.daemons_cores + host.other_cores)
        with ExitStack() as tracing:
            tracing.callback(tracer.stop)
            with tracer.recording():
                phases = [follow("boot", watch, host.boot())]
            settle(host)
            with tracer.recording():
                steady = Phase("steady", now(), [now() + STEADY_S])
                time.sleep(1.1 * STEADY_S)
            with tracer.recording():
                paused, resumed = host.pause()
                phases.append(follow("pause", watch, resumed, paused))
            time.sleep(LASTING_S)
            with tracer.recording():
                paused_again, restarted = host.restart()
                phases.append(follow("restart", watch, restarted, paused_again))
        figures = watch.availability(phases[0].began, now(), [phases[0].began, paused, paused_again])
        outcome = Outcome(figures) + watch.outcome() + host.deaths()
        paths = Paths(host, phases, steady)
        host.end()

        daemons, cores = {daemon.pid for daemon in host.daemons}, {*host.cores, *host.daemons_cores}
        for event in tracer.events():
            if isinstance(event, Change):
                paths.take(event)
            elif isinstance(event, Block):
                paths.blocked_in[event.thread] = event.function
            elif event.core in cores:
                for phase in (*phases, steady):
                    phase.uses[use_of(event, daemons)] += phase.began <= event.at < phase.most_synced
        paths.finish()
    return outcome + Outcome(tables=tables(phases, steady, paths.rounds))
