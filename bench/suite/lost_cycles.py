"""Counts the control cycles that a host loses to its time service.

Three cores in four are isolated, and each holds a controller and its agent. One in eight holds the daemon and
ten light guests. The rest are for the harness. A cycle is lost if its tick or one of its stamps is not
SYNCED, or if cotime holds the controller up for over 20 us.

The controllers first run with no cotime. Then the host boots, and they run on its clocks for as long again.
That time includes each guest's first save, and a crash of the daemon halfway through.
"""

import os
import random
import time
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import cycle

from applications import CONTROLLER, LIGHT, Applications, Tally, Work
from by_hand import Host, guest_options
from controllers import LOST_CYCLE_US, MOST_HOLD_UP_US, Controllers, HoldUp, Loop
from costs import CpuMeter
from figures import Figure, Outcome, spoken
from harness import Rig, on_cores
from scheduling import TOP_PRIORITY, WEIGHTY, confined, permitted
from watch import PATIENCE_S, now, watching

STEADY_S = 30
STARTING_S = 0.5  # A controller's own start is left out.
LIGHT_GUESTS_FOR_A_CORE = 10


def worst_rate(loops: list[list[float]], seconds: float) -> float:
    """Of hold-ups that cost a cycle, in a minute."""
    return max(sum(each > LOST_CYCLE_US for each in loop) for loop in loops) * 60 / seconds


def hold_up_figures(held: list[list[HoldUp]], floor: list[list[HoldUp]], seconds: float) -> list[Figure]:
    ours = [[each.cotimes_us for each in loop] for loop in held]
    others, bare = ([[each.others_us for each in loop] for loop in run] for run in (held, floor))
    pooled = [each for loop in ours for each in loop]
    return [Figure(f"cotime's hold-ups over {LOST_CYCLE_US} us, in all",
                   sum(each > LOST_CYCLE_US for each in pooled), column=f"over {LOST_CYCLE_US}"),
            Figure(f"... over {MOST_HOLD_UP_US} us", sum(each > MOST_HOLD_UP_US for each in pooled), target=0,
                   column=f"over {MOST_HOLD_UP_US}"),
            Figure("... the longest", max(pooled, default=0), "us", MOST_HOLD_UP_US, column="longest"),
            Figure(f"... over {LOST_CYCLE_US} us, worst controller", worst_rate(ours, seconds), "/min", 1,
                   column="worst"),
            Figure("the machine's own, worst controller", worst_rate(others, seconds), "/min",
                   beside=f"{spoken(worst_rate(bare, seconds))} with no cotime", column="machine"),
            Figure("... with no cotime", worst_rate(bare, seconds), "/min", column="bare")]


def trust_figures(done: Sequence[Tally]) -> list[Figure]:
    total = Tally(*map(sum, zip(*done)))
    return [Figure("ticks that were not trusted", total.untrusted_ticks, target=0,
                   beside=f"{total.firings:,} fired", column="bad ticks"),
            Figure("stamps that were not trusted", total.untrusted_stamps, target=0,
                   beside=f"of {total.stamps:,}", column="bad stamps")]


def lost_cycles(rates_hz: Sequence[int], busy_percent: int, oscillator: str, ring: bool, rig: Rig) -> Outcome:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2 or not (permitted(TOP_PRIORITY) and permitted(WEIGHTY)):
        raise PermissionError("it needs two cores, and the right to give priorities")
    free = cores[:max(2, len(cores) // 8) if len(cores) > 2 else 1]
    isolated = cores[len(free):][-(len(cores) * 3 // 4):]
    # Guest and daemon must run at the same moment, so they cannot share a single core.
    light_guests = LIGHT_GUESTS_FOR_A_CORE * len(free) if len(free) > 1 else 0
    spare = [core for core in cores if core not in free + isolated]
    loops = [Loop(core, hz, busy_percent, random.randrange(10**9 // hz))
             for core, hz in zip(isolated, cycle(rates_hz))]
    seconds = rig.seconds or STEADY_S

    with ExitStack() as stack:
        stack.enter_context(on_cores(spare or free))
        host = Host(rig, stack, len(loops) + light_guests, guest_options(rig, oscillator, ring), "off")
        bare = Controllers(host, loops)
        time.sleep(STARTING_S + seconds)
        floor, problems = bare.hold_ups(now() - seconds, now()), bare.problems()
        bare.end()

        applications = Applications(rig, host.shared)
        packaged = [*WEIGHTY, *confined(free, real_time=True)]
        watch = stack.enter_context(watching(rig, host.clocks, spare))
        booted, host.daemon = now(), host.launch_daemon(packaged)
        host.agents = [host.launch_agent(guest, confined([loop.core], real_time=True))
                       for guest, loop in enumerate(loops)]
        for guest in range(len(loops), len(host.clocks)):
            beside = applications.script(guest, host.clocks[guest], LIGHT)
            wrapper = [*confined(free), "sh", "-c", beside + 'exec "$@"', "sh"]
            host.agents.append(host.launch_agent(guest, wrapper))
        watch.wait_until_synced(booted, PATIENCE_S)
        controllers = Controllers(host, loops, [
            (guest, host.clocks[guest], applications.add(guest, Work(CONTROLLER.stamps_per_s, loop.hz)))
            for guest, loop in enumerate(loops)])
        time.sleep(STARTING_S)

        meter = CpuMeter(host)
        start, before = now(), applications.tallies(range(len(loops)))
        time.sleep(seconds / 2)
        host.restart_daemon(packaged)
        time.sleep(seconds / 2)
        end, done = now(), applications.done_since(before)
        cpu = meter.figures(None)
        held = controllers.hold_ups(start, end, host.pids())
        dropouts = max(each.dropouts for each in done.values())
        figures = [Figure("controllers", len(loops), column="controllers"),
                   *watch.availability(start, end, seen_by_others=dropouts),
                   *trust_figures(list(done.values())), *hold_up_figures(held, floor, seconds), *cpu]
        raw: dict[str, object] = {"cotimes_hold_ups": [
            {"hz": loop.hz, "at_s": each.at - start, "us": each.cotimes_us}
            for loop, own in zip(loops, held) for each in own if each.cotimes_us > LOST_CYCLE_US]}
        outcome = Outcome(figures, broken=problems + controllers.problems(), raw=raw) + watch.outcome()
        outcome += applications.outcome(before) + host.deaths()
    return outcome
