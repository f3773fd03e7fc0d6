"""Measures each goal beside its floor or peer, prints a table, and writes OUT/bench.json.

Name rows, such as `dropouts`, or single cases, such as `dropouts/crash-loop/ring`. With none it runs all but
`long-outage`, `soak` and `fleet`. It uses the cores that it inherits.
The exit code is 1 if a promise broke and 3 if a case could not run; a missed target is a figure, not a
failure.
"""

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Callable
from dataclasses import asdict
from functools import partial
from pathlib import Path

import host_cases
import program_cases
import table
from commands import commands
from figures import Outcome
from outage import outage
from rig import SOURCE, WAYS, Rig, Variant
from soak import soak

Case = Callable[[Rig], Outcome]
DROPOUT_SCENARIOS = ("frequent-stalls", "saturated-ring", "preempted-daemon", "crash-loop", "short-outage")
ONLY_WHEN_NAMED = ("long-outage", "soak", "fleet")


def both_ways(name: str, case: Callable[[Variant, Rig], Outcome]) -> dict[str, Case]:
    return {f"{name}/{way}": partial(case, variant) for way, variant in WAYS.items()}


def all_cases() -> dict[str, Case]:
    cases = both_ways("ferrowind", host_cases.ferrowind)
    for scenario in DROPOUT_SCENARIOS:
        cases |= both_ways(f"dropouts/{scenario}", partial(host_cases.dropouts, scenario))
    cases |= both_ways("resume", host_cases.resume)
    cases |= both_ways("holdover", host_cases.holdover)
    cases |= {f"outage/{victims}": partial(outage, 20, 28, victims) for victims in ("daemon", "agents")}
    cases["outage/two-minutes"] = partial(outage, 60, 120, "daemon")
    cases["long-outage"] = partial(outage, 600, 1200, "daemon")
    cases |= both_ways("bound", host_cases.bound)
    cases |= {"reads": program_cases.reads, "python": program_cases.python}
    cases |= {"actuator": program_cases.actuator, "skew": host_cases.skew}
    cases |= {f"modes/{mode}/{transport}": partial(host_cases.modes, Variant(transport, mode))
              for mode in ("poll", "windows") for transport in ("ring", "lane", "both")}
    cases["modes/unpinned-windows"] = host_cases.unpinned
    cases |= both_ways("crowd", host_cases.crowd)
    cases |= {f"scale/{guests}": partial(host_cases.scale, guests) for guests in (1, 24, 256, 1024)}
    cases |= {f"commands/{guests}": partial(commands, guests) for guests in (1, 256)}
    for scenario in ("mixed", "bursts"):
        cases |= both_ways(f"uneven/{scenario}", partial(host_cases.uneven, scenario))
    cases |= both_ways("uneven/busy-cores", host_cases.busy_cores)
    return cases | {"peers": program_cases.peers, "model": program_cases.model,
                    "fleet": host_cases.fleet, "soak": soak}


def main() -> int:
    cases = all_cases()
    rows = list(dict.fromkeys(name.partition("/")[0] for name in cases))
    parser = argparse.ArgumentParser("scripts/bench", description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=", ".join(rows),
                        default=[row for row in rows if row not in ONLY_WHEN_NAMED])
    parser.add_argument("--prefix", type=Path, default=SOURCE / "build",
                        help="the build tree to measure, made with -DCOTIME_TESTS=ON")
    parser.add_argument("--out", type=Path, default=SOURCE / "build/bench-out",
                        help="for bench.json, and each case's report and logs")
    arguments = parser.parse_args()

    chosen: dict[str, Case] = {}
    for row in arguments.rows:
        found = {name: case for name, case in cases.items() if f"{name}/".startswith(f"{row.rstrip('/')}/")}
        chosen |= found or parser.error(f"there is no row {row}; the cases are {', '.join(cases)}")
    prefix = arguments.prefix.resolve()
    if not (prefix / "bin/cotime").exists():
        parser.error(f"{prefix} is not a build of cotime: it has no bin/cotime")

    cores = len(os.sched_getaffinity(0))
    results: dict[str, object] = {}
    report = {"prefix": str(prefix), "cores": cores, "load_at_start": os.getloadavg()[0], "cases": results}
    outcomes: dict[str, Outcome] = {}
    could_not_run = False
    print(f"{prefix} on {cores} cores")
    table.print_heading()
    for name, case in chosen.items():
        rig = Rig(prefix, arguments.out.resolve() / name)
        rig.out.mkdir(parents=True, exist_ok=True)
        try:
            outcome = outcomes[name] = case(rig)
        except (OSError, subprocess.CalledProcessError) as error:
            could_not_run = True
            results[name] = {"could_not_run": str(error)}
            print(f"{name}: COULD NOT RUN: {error}")
        else:
            figures = [asdict(figure) | {"met": figure.met} for figure in outcome.figures]
            results[name] = asdict(outcome) | {"figures": figures}
            table.print_case(name, outcome)
        (arguments.out / "bench.json").write_text(json.dumps(report, indent=1))
    table.print_totals(outcomes)
    return 1 if any(outcome.broken for outcome in outcomes.values()) else 3 if could_not_run else 0


if __name__ == "__main__":
    sys.exit(main())
