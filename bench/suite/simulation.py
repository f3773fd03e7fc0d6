"""Runs `cotime sim`, which checks every promise, and picks figures from its report."""

import json
import re
import subprocess
from collections.abc import Mapping
from dataclasses import asdict
from typing import Any

from figures import Figure, Outcome
from rig import SOURCE, Rig, Variant

# By key in the report's "worst": the figure's name, its unit, and that unit in the report's.
WORST_GUEST = {
    "dropouts": ("dropouts, worst guest", "", 1),
    "avoidable_dropouts": ("avoidable dropouts, worst guest", "", 1),
    "outside_synced_ns": ("time outside SYNCED, worst guest", "ms", 1e6),
    "error_p99_ns": ("true error, p99", "ns", 1),
    "error_worst_ns": ("true error, worst", "ns", 1),
    "bound_p50_ns": ("proved bound, median", "ns", 1),
    "recovery_ns": ("last guest SYNCED again", "ms", 1e6),
    "boot_recovery_ns": ("last guest SYNCED after its boot", "ms", 1e6),
    "lateness_p50_ns": ("true lateness, median", "ns", 1),
    "lateness_p99_ns": ("true lateness, p99", "ns", 1),
}
GOALS = {"dropouts": 0, "avoidable_dropouts": 0, "recovery_ns": 100, "boot_recovery_ns": 1000}


def with_top_level(text: str, keys: Mapping[str, object]) -> str:
    """Sets each key, or with None takes it out. The standard library can read TOML but not write it."""
    head, bracket, tables = text.partition("\n[")
    for key, value in keys.items():
        head = re.sub(rf"^{key} *=.*\n?", "", head, flags=re.MULTILINE)
        if value is not None:
            head += f"\n{key} = {json.dumps(value)}"
    return f"{head}\n{bracket}{tables}"


class Simulation:
    def __init__(self, rig: Rig, scenario: str, variant: Variant = Variant(), *options: str,
                 **top_level: object) -> None:
        varied = rig.out / "scenario.toml"
        varied.write_text(with_top_level((SOURCE / scenario).read_text(), asdict(variant) | top_level))
        run = subprocess.run([rig.prefix / "bin/cotime", "sim", varied, "--out", rig.out, "--json", *options],
                             capture_output=True, text=True)
        if run.returncode not in (0, 1):
            raise ChildProcessError(f"cotime sim: {run.stderr.strip()}")
        self.report: Any = json.loads(run.stdout)

    def worst(self, key: str, target: float | None = None, beside: str = "") -> Figure:
        name, unit, scale = WORST_GUEST[key]
        worst = self.report["worst"].get(key)
        return Figure(name, worst["value"] / scale if worst else None, unit, target, beside)

    def goals(self, *keys: str) -> list[Figure]:
        return [self.worst(key, GOALS[key]) for key in keys]

    def outcome(self, *figures: Figure) -> Outcome:
        report = self.report
        broken = [f"{each['promise']}, guest {each['guest']} at {each['at']:.3f} s "
                  f"with seed {each.get('seed', report['seed'])}: {each['what']}"
                  for each in report["breaches"][:5]]
        summary = {key: value for key, value in report.items() if key != "guests"}
        return Outcome(list(figures), True, broken + report["failures"][:5], {"simulation": summary})

    def faults_that_missed(self) -> Figure:
        """A case whose faults never landed proves nothing."""
        missed = sum(fault["landed"] == 0 for fault in self.report["faults"])
        return Figure("faults that never landed", missed, target=0)
