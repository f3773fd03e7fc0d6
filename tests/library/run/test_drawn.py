"""Drawn programs of threads, loops, timers, forks, execs, signals and timed waits, with `cotime run` and
without. drawn.cpp itself exits 1 if a clock goes back, a wait ends early or a stopped timer fires."""

import json
import os
import random
import subprocess
import time

import pytest
from controller import MS, under_run
from rig import PREFIX

LONGEST_PERIOD = 10 * MS
FAULTS = 3
MOST_STEPS = 5  # In longest periods: the budget's two, and the first step of each size of loop.


def upset(plant, dice, marks):
    if marks:
        plant.on_host("mark", "press")
    else:
        plant.kill(plant.agents["press"])
        time.sleep(dice.uniform(0, 0.2))
        plant.start_agent("press")


def finish(process):
    record, log = process.communicate(timeout=60)
    assert process.returncode == 0, log
    return [tuple(map(int, line.split())) for line in record.splitlines()], log


@pytest.mark.parametrize("seed", range(int(os.environ.get("COTIME_RUN_SEEDS", 8))))
def test_only_the_phase_differs(press, seed):
    dice, began = random.Random(seed), time.monotonic_ns()
    alone, moved = (press.start(*before, PREFIX / "tests/drawn", "run", seed, stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
                    for before in ([], under_run(press, "--json", "--period=2ms", "--on-untrusted=USR1")))
    for fault in range(FAULTS):
        time.sleep(dice.uniform(0.3, 0.8))
        upset(press, dice, marks=(seed + fault) % 2)
    finish(alone)
    (*loops, (starts, gained)), log = finish(moved)
    drift = (time.monotonic_ns() - began) // 2000
    assert gained > -drift - FAULTS * LONGEST_PERIOD / 8
    assert gained < drift + (min(starts, MOST_STEPS) + FAULTS) * LONGEST_PERIOD

    lines = json.loads(log.splitlines()[-1])["loops"]
    assert sorted((line["tid"], line["period_ns"]) for line in lines) == sorted(loop[:2] for loop in loops)
    reported = {line["tid"]: line for line in lines}
    for thread, _, least, most, counted_pulses, _ in loops:
        # A loop may be given the tick before or after at its start, at a fault and at another's start.
        ticks = sum(reported[thread][kind] for kind in ("on_time", "late", "untrusted", "off_schedule"))
        ticks -= reported[thread]["overdue"]  # They came after the loop had counted its own.
        assert least - FAULTS <= ticks - counted_pulses <= most + 2 * FAULTS, reported[thread]
    # A stall may come between the verdict and the program's own look.
    assert sum(line["on_time"] for line in lines) <= 1.05 * sum(loop[-1] for loop in loops) + 5
