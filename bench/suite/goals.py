"""Takes a full host through a boot of all, a spell of work, a pause, and a restart of its daemon."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

from by_hand import oscillator_options
from costs import SETTLING_S, CpuMeter
from figures import Figure, Outcome
from full_host import FullHost, Layout
from harness import Rig, on_cores
from scheduling import punctual
from watch import PATIENCE_S, now, watching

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


def measure(goal: Goal, oscillator: str, rig: Rig) -> Outcome:
    with ExitStack() as stack:
        host = FullHost(rig, stack, goal.layout, oscillator_options(rig, oscillator))
        guests = range(len(host.agents))
        quiet_cores = [] if goal.layout.busy_machine else host.other_cores
        watch = stack.enter_context(watching(rig, host.clocks, quiet_cores))
        stack.enter_context(on_cores(host.other_cores or host.cores))
        stack.enter_context(punctual())
        loaded = now()
        time.sleep(1 + len(guests) / 250)
        boot = watch.wait_until_synced(booted := host.boot(), PATIENCE_S)
        host.prepare_daemon()
        time.sleep(max(SETTLING_S, 3 + len(guests) / 100))  # Until each has had its turn for a first save.

        meter = CpuMeter(host)
        start, before = now(), host.applications.tallies(guests)
        faults = goal.meanwhile(host, rig.seconds or STEADY_S)
        end, after = now(), host.applications.tallies(guests)
        cpu = meter.figures(goal.cpu_percent)

        paused, resumed = host.pause()
        pause = watch.wait_until_synced(resumed, PATIENCE_S, paused)
        time.sleep(LASTING_S)
        # The guests would ride out a restart. The marker makes each of them need the new daemon.
        host.kill_daemon()
        paused_again, _ = host.pause()
        restart = watch.wait_until_synced(host.start_daemon(), PATIENCE_S, paused_again)
        lately = host.applications.tallies(guests)
        time.sleep(LASTING_S)

        figures = [Figure("guests", len(guests), column="guests"),
                   Figure("cores", len(host.cores), column="cores")]
        figures += watch.availability(booted, now(), [booted, paused, paused_again],
                                      max((tally.dropouts for tally in after.values()), default=0))
        figures += [Figure(f"last guest SYNCED after a {fault}", took, "s",
                           goal.boot_s if fault == "boot" else goal.recovery_s, column=fault)
                    for fault, took in (("boot", boot), ("pause", pause), ("restart", restart))]
        loads = host.applications.rates(before, after, end - start) + faults
        if host.controllers:
            loads += host.controllers.figures(loaded, booted, now())
        outcome = Outcome([*figures, *cpu, watch.bound(start, end)]) + watch.outcome(500) + Outcome(loads)
        outcome += host.applications.outcome(lately) + host.deaths()
    return outcome
