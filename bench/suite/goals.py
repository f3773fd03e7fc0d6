"""Takes a full host through a boot of all, a spell of work, a pause, and a restart of its daemon."""

import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass

from by_hand import guest_options
from costs import SETTLING_S, CpuMeter
from figures import Figure, Outcome
from full_host import FullHost, Layout
from harness import Rig, on_cores
from scheduling import punctual
from watch import PATIENCE_S, Watch, now, watching

STEADY_S = 20
LASTING_S = 2  # A guest that entered SYNCED too soon leaves it within this.


def calm(_: FullHost, seconds: float) -> list[Figure]:
    time.sleep(seconds)
    return []


@dataclass(frozen=True)
class Goal:
    layout: Layout
    boot_s: float = 3
    recovery_s: float = 3
    cpu_percent: float | None = None
    meanwhile: Callable[[FullHost, float], list[Figure]] = calm
    round_us: float | None = None
    ring: bool = True


def watched_host(rig: Rig, stack: ExitStack, layout: Layout,
                 options: Sequence[str]) -> tuple[FullHost, Watch]:
    """Its loads have run for a while, and it is ready to boot."""
    host = FullHost(rig, stack, layout, options)
    watch = stack.enter_context(watching(rig, host.clocks, [] if layout.busy_machine else host.other_cores))
    stack.enter_context(on_cores(host.other_cores or host.daemons_cores))
    stack.enter_context(punctual())
    time.sleep(1 + len(host.agents) / 250)
    return host, watch


def settle(host: FullHost) -> None:
    """Until each guest has had its turn for a first save."""
    host.prepare_daemon()
    time.sleep(max(SETTLING_S, 3 + len(host.agents) / 100))


def collapse(host: FullHost, watch: Watch, booted: float) -> Outcome:
    """No command is run on such a host. It could wait for minutes for a lock that a starved guest holds."""
    figures = [Figure("guests", len(host.agents), column="guests"),
               Figure("cores", len(host.cores), column="cores"), *watch.availability(booted, now(), [booted])]
    return Outcome(figures) + watch.outcome(500) + host.deaths()


def measure(goal: Goal, oscillator: str, rig: Rig) -> Outcome:
    with ExitStack() as stack:
        host, watch = watched_host(rig, stack, goal.layout, guest_options(rig, oscillator, goal.ring))
        guests = range(len(host.agents))
        boot = watch.wait_until_synced(booted := host.boot(), PATIENCE_S)
        if boot is None:
            return collapse(host, watch, booted)
        settle(host)

        meter = CpuMeter(host)
        start, before = now(), host.applications.tallies(guests)
        faults = goal.meanwhile(host, rig.seconds or STEADY_S)
        end, after = now(), host.applications.tallies(guests)
        done = host.applications.done_since(before)
        cpu = meter.figures(goal.cpu_percent, goal.round_us)

        paused, resumed = host.pause()
        pause = watch.wait_until_synced(resumed, PATIENCE_S, paused)
        time.sleep(LASTING_S)
        paused_again, restarted = host.restart()
        restart = watch.wait_until_synced(restarted, PATIENCE_S, paused_again)
        lately = host.applications.tallies(guests)
        time.sleep(LASTING_S)

        figures = [Figure("guests", len(guests), column="guests"),
                   Figure("cores", len(host.cores), column="cores")]
        figures += watch.availability(booted, now(), [booted, paused, paused_again],
                                      max((tally.dropouts for tally in after.values()), default=0))
        figures += [Figure(f"last guest SYNCED after a {fault}", took, "s",
                           goal.boot_s if fault == "boot" else goal.recovery_s, column=fault)
                    for fault, took in (("boot", boot), ("pause", pause), ("restart", restart))]
        loads = host.applications.rates(done, end - start) + faults
        if host.controllers:
            loads += host.controllers.figures(booted, now(), host.pids())
        outcome = Outcome([*figures, *cpu, watch.bound(start, end)]) + watch.outcome(500) + Outcome(loads)
        outcome += host.applications.outcome(lately) + host.deaths()
    return outcome


def resume(goal: Goal, rig: Rig) -> Outcome:
    """Shared guests come back from a marked pause, once they have settled at their slowest rate."""
    with ExitStack() as stack:
        host, watch = watched_host(rig, stack, goal.layout, guest_options(rig, "shared", goal.ring))
        if watch.wait_until_synced(booted := host.boot(), PATIENCE_S) is None:
            return collapse(host, watch, booted)
        time.sleep(rig.seconds or SETTLING_S)
        paused, resumed = host.pause()
        took = watch.wait_until_synced(resumed, PATIENCE_S, paused)
        margin_s = min(report["holdover_margin_ns"] for report in host.reports()) / 1e9
        time.sleep(LASTING_S)
        figures = [Figure("last guest SYNCED after a pause", took, "s", goal.recovery_s, column="pause"),
                   Figure("the least margin then", margin_s, "s", column="margin"),
                   *watch.availability(booted, now(), [booted, paused])]
        outcome = Outcome(figures) + watch.outcome(250) + host.deaths()
    return outcome
