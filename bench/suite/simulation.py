"""Runs `cotime sim`, which checks every promise, and picks figures from its report."""

import json
import re
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from figures import Figure, Outcome
from harness import SOURCE, Rig

# By key in the report's "worst": the figure's name, its unit, and that unit in the report's.
WORST_GUEST = {
    "dropouts": ("dropouts, worst guest", "", 1),
    "avoidable_dropouts": ("avoidable dropouts, worst guest", "", 1),
    "outside_synced_ns": ("time outside SYNCED, worst guest", "ms", 1e6),
    "error_p99_ns": ("true error, p99", "ns", 1),
    "error_worst_ns": ("true error, worst", "ns", 1),
    "bound_p50_ns": ("proved bound, median", "ns", 1),
    "bound_worst_ns": ("widest bound while SYNCED", "ns", 1),
    "recovery_ns": ("last guest SYNCED again", "ms", 1e6),
    "boot_recovery_ns": ("last guest SYNCED after its boot", "ms", 1e6),
    "translation_error_ns": ("true error that UTC and TAI add, worst", "ns", 1),
    "lateness_p50_ns": ("true lateness, median", "ns", 1),
    "lateness_p99_ns": ("true lateness, p99", "ns", 1),
}


@dataclass(frozen=True)
class Setup:
    """Changes to a scenario: to its top level, and to every guest."""

    top: Mapping[str, object] = field(default_factory=dict)
    guests: Mapping[str, object] = field(default_factory=dict)

    def __or__(self, other: "Setup") -> "Setup":
        return Setup({**self.top, **other.top}, {**self.guests, **other.guests})

    def applied_to(self, text: str) -> str:
        """The standard library can read TOML but not write it. The last group overrides the others."""
        head, bracket, tables = text.partition("\n[")
        for key in self.top:
            head = re.sub(rf"^{key} *=.*\n?", "", head, flags=re.MULTILINE)
        group = f"\n[[group]]\n{as_lines(self.guests)}" if self.guests else ""
        return f"{head}\n{as_lines(self.top)}{bracket}{tables}{group}"


AS_WRITTEN = Setup()
RING = Setup({"transport": "ring"})
LANE = Setup({"transport": "lane"})
POLLING = Setup({"host_mode": "poll", "pin_daemon": True})
STANDBY = Setup({"standby": True})
ON_TAI = Setup({"reference": "tai", "steering_limit_ppm": 1})
NO_FLOORS = Setup(guests={"floor_to_host_ns": 0, "floor_to_guest_ns": 0})
AUTO = Setup(guests={"sync_hz": "auto"})
SHARED = Setup(guests={"oscillator": "shared"})


def as_lines(keys: Mapping[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


class Simulation:
    def __init__(self, rig: Rig, scenario: str, setup: Setup = AS_WRITTEN, *options: str) -> None:
        varied = rig.out / "scenario.toml"
        varied.write_text(setup.applied_to((SOURCE / scenario).read_text()))
        run = subprocess.run([rig.prefix / "bin/cotime", "sim", varied, "--out", rig.out, "--json", *options],
                             capture_output=True, text=True)
        if run.returncode not in (0, 1):
            raise ChildProcessError(f"cotime sim: {run.stderr.strip()}")
        self.report: Any = json.loads(run.stdout)

    def worst(self, key: str, target: float | None = None, beside: str = "") -> Figure:
        name, unit, scale = WORST_GUEST[key]
        worst = self.report["worst"].get(key)
        return Figure(name, worst["value"] / scale if worst else None, unit, target, beside)

    def outcome(self, *figures: Figure) -> Outcome:
        report = self.report
        broken = [f"{each['promise']}, guest {each['guest']} at {each['at']:.3f} s "
                  f"with seed {each.get('seed', report['seed'])}: {each['what']}"
                  for each in report["breaches"][:5]]
        broken += [f"known bug {name}" for name in report.get("known_bugs", [])]  # Old releases list none.
        summary = {key: value for key, value in report.items() if key != "guests"}
        return Outcome(list(figures), True, broken + report["failures"][:5], {"simulation": summary})

    def faults_that_missed(self) -> Figure:
        """A case whose faults never landed proves nothing."""
        missed = sum(fault["landed"] == 0 for fault in self.report["faults"])
        return Figure("faults that never landed", missed, target=0)
