#!/usr/bin/python3 -B
"""churn.py SECONDS PREFIX...: the margins of tests/sim/live/test_churn.py, for each build in turn.

The scenario is the test's, for the cores that this program may use. Times are in seconds.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SECONDS, *PREFIXES = sys.argv[1:]
CORES = sorted(os.sched_getaffinity(0))
TWELFTH = len(CORES) * 5 // 4


def guests(first: int, last: int) -> str:
    return f'guests = "{first * TWELFTH}-{last * TWELFTH - 1}"'


END = f"until = {int(SECONDS) - 4}, lasts = 1"
SCENARIO = f"""seconds = {SECONDS}
guests = {12 * TWELFTH}
group = [{{{guests(4, 12)}, reads_per_s = 1000}}]
event = [
  {{kind = "kill", process = "guest", {guests(4, 7)}, at = 4, every = 3, {END}}},
  {{kind = "kill", process = "guest", {guests(7, 10)}, at = 5.5, every = 3, {END}}},
  {{kind = "pause", counter = "frozen", {guests(10, 12)}, at = 4.2, every = 2, {END}}},
]
"""


def ticks() -> list[int]:
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ours = [row[1:9] for row in rows if row[0] in {f"cpu{core}" for core in CORES}]
    return [sum(map(int, column)) for column in zip(*ours)]


def spread(times: list[float]) -> str:
    times = sorted(times) or [float("nan")]
    return "/".join(f"{times[int(part * (len(times) - 1))]:.2f}" for part in (0.5, 0.99, 1))


def run(prefix: str, out: Path) -> None:
    (out / "churn.toml").write_text(SCENARIO)
    before = ticks()
    command = [f"{prefix}/bin/cotime", "sim", f"{out}/churn.toml", "--out", str(out)]
    subprocess.run(command, capture_output=True, check=False)
    spent = [after - first for after, first in zip(ticks(), before)]
    user, _, system, idle, _, _, _, stolen = (100 * each // sum(spent) for each in spent)
    report = json.loads((out / "report.json").read_text())
    boots = [each for guest in report["guests"] for each in guest["recoveries"] if each["after"] == "boot"]
    first, later = ([each["took_ns"] / 1e9 for each in boots if (each["at"] > 4.5) == late]
                    for late in (0, 1))
    late = [max(fault["late_ns"][edge] for fault in report["faults"]) / 1e9 for edge in ("begin", "end")]
    print(prefix, "held" if report["held"] else "BROKEN", f"dropouts {report['worst']['dropouts']['value']}",
          f"| boot {spread(first)} | {len(later)} reboots {spread(later)} | late {late[0]:.2f} {late[1]:.2f}",
          f"| agents {report['agents']['cpu_percent']:.0f}% user {user} sys {system} idle {idle}",
          f"stolen {stolen}", flush=True)


for each_prefix in PREFIXES:
    with tempfile.TemporaryDirectory() as folder:
        run(each_prefix, Path(folder))
