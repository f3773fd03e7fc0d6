"""Measures each goal beside its floor or peer, prints a table, and writes OUT/bench.json.

Name rows, such as `ferrowind`, or single cases, such as `ferrowind/own-128/ring`. With none it runs all but
`goal`, `goal-own`, `round`, `cycles`, `time`, `cell`, `standby`, `resume`, `absence`, `plant`, `dense`,
`long-outage`, `fleet`, `soak`, `thousand` and `slice`. It uses the cores that it inherits.
The exit code is 1 if a promise broke and 3 if a case could not run; a missed target is a figure, not a
failure.
"""

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, replace
from functools import partial
from multiprocessing import SimpleQueue
from pathlib import Path

import table
from cases import ALONE, CASES, ONLY_WHEN_NAMED, is_under, row_of
from figures import Outcome
from harness import SOURCE, Rig


def run_case(whole: Rig, name: str) -> Outcome | str:
    """A text says why it could not run."""
    rig = replace(whole, out=whole.out / name)
    rig.out.mkdir(parents=True, exist_ok=True)
    try:
        return CASES[name](rig)
    except (OSError, subprocess.CalledProcessError) as error:
        return str(error)
    except KeyError as error:
        return f"this build does not report {error}"


def take_cores(shares: "SimpleQueue[list[int]]") -> None:
    os.sched_setaffinity(0, shares.get())


def run_cases(run: Callable[[str], Outcome | str], names: list[str],
              jobs: int) -> Iterator[tuple[str, Outcome | str]]:
    cores = sorted(os.sched_getaffinity(0))
    shares: SimpleQueue[list[int]] = SimpleQueue()
    for job in range(jobs):
        shares.put(cores[job * len(cores) // jobs:(job + 1) * len(cores) // jobs])
    together = [name for name in names if not any(is_under(name, row) for row in ALONE)]
    with ProcessPoolExecutor(jobs, initializer=take_cores, initargs=(shares,)) as pool:
        yield from zip(together, pool.map(run, together))
    yield from ((name, run(name)) for name in names if name not in together)


def main() -> int:
    rows = list(dict.fromkeys(map(row_of, CASES)))
    cores = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser("scripts/bench", description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=", ".join(rows),
                        default=[row for row in rows if row not in ONLY_WHEN_NAMED])
    parser.add_argument("--prefix", type=Path, default=SOURCE / "build",
                        help="the build tree to measure, made with -DCOTIME_TESTS=ON; "
                             "goal, round, cycles, time, cell, full-host, thousand and cpu take any "
                             "release's build or installation")
    parser.add_argument("--tools", type=Path, default=SOURCE / "build",
                        help="this checkout's build tree, whose programs load and watch those hosts")
    parser.add_argument("--packaged-weight", action=argparse.BooleanOptionalAction,
                        help="give a full host's daemon about the CPU weight of cotime.slice, which needs "
                             "root; by default the goals have it")
    parser.add_argument("--real-time", choices=("none", "daemon", "all"),
                        help="who on a full host may take a real-time priority; all means the agents too. "
                             "By default the goals permit the daemon, and goal/loops all")
    parser.add_argument("--out", type=Path, default=SOURCE / "build/bench-out",
                        help="for bench.json, and each case's report and logs")
    parser.add_argument("--jobs", type=int, choices=range(1, max(cores // 2, 1) + 1), default=1, metavar="N",
                        help=f"cases at a time, each on its share of the cores, which is two or more; "
                             f"not {', '.join(ALONE)}")
    parser.add_argument("--seconds", type=float, help="how long a steady host is measured; by default 20, "
                                                      "and 6 for cpu")
    parser.add_argument("--brief", action="store_true", help="print one line of bare figures for each case")
    arguments = parser.parse_args()
    if arguments.seconds is not None and not 0 < arguments.seconds <= 86_400:
        parser.error("--seconds must be above 0, and at most 86400")

    chosen: list[str] = []
    for row in arguments.rows:
        found = [name for name in CASES if is_under(name, row)]
        chosen += found or parser.error(f"there is no row {row}; the cases are {', '.join(CASES)}")
    prefix = arguments.prefix.resolve()
    if not (prefix / "bin/cotime").exists():
        parser.error(f"{prefix} is not a build of cotime: it has no bin/cotime")

    results: dict[str, object] = {}
    report = {"prefix": str(prefix), "cores": cores, "jobs": arguments.jobs,
              "packaged_weight": arguments.packaged_weight, "real_time": arguments.real_time,
              "load_at_start": os.getloadavg()[0], "cases": results}
    outcomes: dict[str, Outcome] = {}
    if not arguments.brief:
        print(f"{prefix} on {cores} cores")
        table.print_heading()
    run = partial(run_case, Rig(prefix, arguments.out.resolve(), arguments.seconds, arguments.tools.resolve(),
                                arguments.packaged_weight, arguments.real_time))
    for name, outcome in run_cases(run, [*dict.fromkeys(chosen)], arguments.jobs):
        if isinstance(outcome, str):
            results[name] = {"could_not_run": outcome}
            print(f"{name}: COULD NOT RUN: {outcome}")
        else:
            outcomes[name] = outcome
            figures = [asdict(figure) | {"met": figure.met} for figure in outcome.figures]
            results[name] = asdict(outcome) | {"figures": figures}
            (table.print_brief if arguments.brief else table.print_case)(name, outcome)
        (arguments.out / "bench.json").write_text(json.dumps(report, indent=1))
    table.print_totals(outcomes)
    table.print_summary({name: outcomes[name] for name in chosen if name in outcomes}, arguments.brief)
    table.print_tables(outcomes)
    return 1 if any(outcome.broken for outcome in outcomes.values()) else 3 * (len(outcomes) < len(results))


if __name__ == "__main__":
    sys.exit(main())
