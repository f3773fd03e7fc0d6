#!/usr/bin/python3
"""How much each way of scheduling the agent delays a controller on the same core, in alternating runs.

    taskset -c TWO_CORES compare.py BUILD [SECONDS [REPEATS]]

It needs the privilege to use real-time priorities. From Linux 6.12 the kernel itself makes a controller
that never yields give way, so in_vm.py measures that one. journal/real-time-agent.md has the results.
"""

import functools
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path

WAYS = ("never", "always", "rescued")
RATES = ("any_over_100us", "preempted", "over_20us", "over_100us", "lost_us")
EXTREMES = ("worst_us", "outside", "least_margin_ms")


def make_timing_thread_real_time(agent: int) -> None:
    """The agent that lost: it preempts the controller for every round."""
    for thread in Path(f"/proc/{agent}/task").iterdir():
        if (thread / "comm").read_text() == "cotime-timing\n":
            os.sched_setscheduler(int(thread.name), os.SCHED_FIFO, os.sched_param(98))


def trial(build: Path, seconds: int, controller: str, oscillator: str, way: str) -> dict[str, int]:
    daemons, guests = map(str, sorted(os.sched_getaffinity(0))[-2:])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        daemon = subprocess.Popen(
            ["taskset", "-c", daemons, build / "bin/cotime-host", "--regions", f"{folder}/regions",
             "--state", f"{folder}/host", "--metrics", "off"], stderr=subprocess.DEVNULL)
        agent = subprocess.Popen(
            ["taskset", "-c", guests, build / "bin/cotime-guest",
             "--regions", f"{folder}/regions", "--name", "press", "--clock", f"{folder}/clock",
             "--state", f"{folder}/guest", "--oscillator", oscillator,
             "--rescue-priority", "99" if way == "rescued" else "0"], stderr=subprocess.DEVNULL)
        try:
            time.sleep(3)
            if way == "always":
                make_timing_thread_real_time(agent.pid)
            output = subprocess.check_output(
                ["taskset", "-c", guests, "chrt", "-f", "70", build / "experiments/controller_experiment",
                 controller, str(seconds)], env={**os.environ, "COTIME_CLOCK": f"{folder}/clock"})
        finally:
            for process in (agent, daemon):
                process.kill()
                process.wait()
    result: dict[str, int] = json.loads(output)
    return result


def tabulate(run: Callable[[str, str, str], dict[str, int]], controllers: Iterable[str], seconds: int,
             repeats: int) -> None:
    columns = [*(f"{key} a second" for key in RATES), *EXTREMES]
    print("| controller | oscillator | real-time |", " | ".join(columns), "|")
    for controller, oscillator in itertools.product(controllers, ("shared", "own")):
        runs: dict[str, list[dict[str, int]]] = {way: [] for way in WAYS}
        for _, way in itertools.product(range(repeats), WAYS):
            runs[way].append(run(controller, oscillator, way))
        for way, results in runs.items():
            cells = [controller, oscillator, way]
            for key in (*RATES, *EXTREMES):
                values = [result[key] / (seconds if key in RATES else 1) for result in results]
                cells.append(f"{statistics.median(values):.1f} ({min(values):.1f} to {max(values):.1f})")
            print("|", " | ".join(cells), "|", flush=True)


def main(build: str, seconds: str = "10", repeats: str = "3") -> None:
    tabulate(functools.partial(trial, Path(build), int(seconds)), ["sleep"], int(seconds), int(repeats))


if __name__ == "__main__":
    main(*sys.argv[1:])
