"""What the daemon and the agents cost on an idle host."""

import os
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import median

from by_hand import Host, Process, cpu_seconds, guest_options, running_host, with_children
from figures import Figure, Outcome
from harness import Rig, on_cores
from watch import PATIENCE_S, now, watching

SETTLING_S = 6
START_S = 0.04


class CpuMeter:
    """Counts from its making, through every launch of the daemon."""

    def __init__(self, host: Host) -> None:
        self.host = host
        self.agents = with_children(host.agents)
        self.rounds_before = self.rounds()
        self.start, self.before = now(), self.used()

    def rounds(self) -> tuple[float, int]:
        """Of all guests, with the time at which they were counted."""
        asked, reports = now(), self.host.reports()
        return asked, sum(report["rounds"] for report in reports)

    def used(self) -> tuple[float, float]:
        return (self.host.dead_daemons_cpu_s + cpu_seconds(self.host.daemon.pid),
                sum(map(cpu_seconds, self.agents)))

    def figures(self, target: float | None, round_target_us: float | None = None) -> list[Figure]:
        took = now() - self.start
        daemon, agents = (100 * (late - early) / took for early, late in zip(self.before, self.used()))
        seconds, rounds = (late - early for early, late in zip(self.rounds_before, self.rounds()))
        per_s = rounds / seconds
        return [Figure("CPU in all, of one core", daemon + agents, "%", target, column="CPU"),
                Figure("the daemon's part", daemon, "%", column="daemon"),
                Figure("a guest's rounds", per_s / len(self.host.agents), "/s", column="rounds"),
                Figure("an agent's CPU for each round", 1e4 * agents / per_s if rounds else None, "us",
                       round_target_us, column="round")]


def wake_ups(process: Process, threads: Callable[[str], bool]) -> int:
    """Of those of its threads whose names are chosen. Threads for disk work come and go."""
    total = 0
    for status in Path(f"/proc/{process.pid}/task").glob("*/status"):
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = dict(line.split(":\t", 1) for line in status.read_text().splitlines())
            total += int(fields["voluntary_ctxt_switches"]) if threads(fields["Name"]) else 0
    return total


def background_wake_ups(host: Host, seconds: float) -> list[Figure]:
    agent = host.agents[0]
    groups: list[tuple[str, int, Process, Callable[[str], bool]]] = [
        ("an agent's rescuer", 2, agent, lambda name: name == "cotime-rescuer"),
        ("its other threads", 2, agent, lambda name: name not in ("cotime-timing", "cotime-rescuer")),
        ("the daemon's", 12, host.daemon, lambda name: name != "cotime-timing")]
    before = [wake_ups(process, threads) for _, _, process, threads in groups]
    time.sleep(seconds)
    return [Figure(f"background wake-ups: {name}", (wake_ups(process, threads) - count) / seconds, "/s", most)
            for (name, most, process, threads), count in zip(groups, before)]


def idle_host(rig: Rig, guests: int, cores: int | None = None, oscillator: str = "shared",
              target: float | None = None) -> Outcome:
    """The clocks are read only afterwards, since a core that a reader keeps awake is cheaper to wake."""
    with on_cores(sorted(os.sched_getaffinity(0))[:cores]), \
            running_host(rig, guests, guest_options(rig, oscillator)) as host:
        time.sleep(SETTLING_S)
        meter = CpuMeter(host)
        time.sleep(rig.seconds or SETTLING_S)
        cpu = meter.figures(target) + background_wake_ups(host, 3)
        with watching(rig, host.clocks, sorted(os.sched_getaffinity(0))) as watch:
            watch.wait_until_synced(now(), PATIENCE_S)
            start = now()
            time.sleep(3)
            figures = watch.availability(start, now()) + cpu + host.memory()
            return Outcome(figures) + watch.outcome() + host.deaths()


def own_megabytes(pid: int) -> float:
    return int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss_Anon:")[1].split()[0]) * 1024 / 1e6


def agent_cost(rig: Rig, oscillator: str) -> Outcome:
    """Agents start one at a time. Each figure is the median agent's, with any child that it has."""
    with ExitStack() as stack:
        host = Host(rig, stack, 24, guest_options(rig, oscillator), "off")
        host.daemon = host.launch_daemon()
        gates = [host.gate() for _ in host.clocks]
        host.agents = [host.launch_agent(guest, gate.wrapper(), gate.exit)
                       for guest, gate in enumerate(gates)]
        time.sleep(1)
        starts = []
        for agent, gate in zip(host.agents, gates):
            before = cpu_seconds(agent.pid)
            gate.open()
            time.sleep(START_S)
            own = cpu_seconds(agent.pid) - before
            starts.append(1e3 * (own + sum(map(cpu_seconds, with_children([agent])[1:]))))
        with watching(rig, host.clocks, sorted(os.sched_getaffinity(0))) as watch:
            watch.wait_until_synced(now(), PATIENCE_S)
            time.sleep(SETTLING_S)
            start = now()
            time.sleep(3)
            families = [with_children([agent]) for agent in host.agents]
            memory = median(sum(map(own_megabytes, pids)) for pids in families)
            threads = median(sum(len(os.listdir(f"/proc/{pid}/task")) for pid in pids) for pids in families)
            checks = Outcome([watch.bound(start, now(), 120)]) + watch.outcome() + host.deaths()
    return Outcome([Figure("an agent's CPU in its first 40 ms", median(starts), "ms", 4, column="start"),
                    Figure("its own memory", memory, "MB", 1.5, column="memory"),
                    Figure("its threads", threads, "", 4, column="threads")]) + checks
