"""Runs `cotime sim`, several at once where there are cores to give each its own."""

import json
import math
import os
import queue
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from stolen_time import MOST_STOLEN_S, StolenTime, unless_time_was_stolen

PREFIX = Path(os.environ["COTIME_PREFIX"])
SCENARIOS = Path(__file__).parents[2] / "scenarios"

# Open bugs that the judge knows by name. Each has a test of its own that always shows it.
DISORDER_AFTER_LOSS = "handles-disagree-after-a-loss"
SLOW_AFTER_LEAP = "undated-leap-takes-twice-its-length"


@dataclass
class Run:
    code: int
    output: str
    report: dict
    page: Path
    stolen: StolenTime

    def broken(self):
        return {name for name, promise in self.report["promises"].items() if not promise["held"]}

    def stolen_s(self, at, until):
        return self.stolen.during(at, until, self.report["host"]["start_ns"])

    def frozen_s(self, at, until):
        return self.stolen.frozen_s(at, until, self.report["host"]["start_ns"])

    def unless_time_was_stolen(self, at, until, missed_by_s=0):
        """Never for a claim about a wrong reading: see frozen_ns()."""
        return unless_time_was_stolen(self.frozen_s(at, until), missed_by_s)

    def frozen_ns(self, wrong):
        """A wrong stretch lasts until the next exchanges, so frozen cores prolong it by no more than this."""
        stolen_s = self.frozen_s(wrong["at"], wrong["at"] + wrong["wrong_for_ns"] / 1e9)
        return stolen_s * 1e9 if stolen_s > MOST_STOLEN_S else 0

    def assert_none(self, figure, known=lambda guest, dropout: False):
        """A frozen core excuses a dropout only if it came in the 2 s before. Those `known` have a test."""
        listed = [(guest, dropout) for guest in self.report["guests"] for dropout in guest["dropout_list"]
                  if figure == "dropouts" or dropout["avoidable"]]
        others = [dropout for guest, dropout in listed if not known(guest, dropout)]
        stolen_s = [self.frozen_s(dropout["at"] - 2, dropout["at"]) for dropout in others]
        with unless_time_was_stolen(min(stolen_s, default=0)):
            assert others == [] and sum(guest[figure] for guest in self.report["guests"]) == len(listed), \
                f"{others}\n{self.output}"

    def faults(self, kind):
        return [fault for fault in self.report["faults"] if fault["kind"] == kind]

    def plotted(self, guest, series, start_s, end_s):
        """What the page plots for one guest, in the slices of the run that lie within the span."""
        text = self.page.read_text()
        plots = json.JSONDecoder().raw_decode(text, text.index('{"report"'))[0]["plots"]
        per_second = plots["slices"] / self.report["seconds"]
        values = plots["guests"][guest][series][math.ceil(start_s * per_second):int(end_s * per_second)]
        return [value for value in values if value not in (None, "0")]

    def assert_nothing_failed(self, but_for=None, known_bugs=()):
        """`but_for` counts the breaches of each promise that the caller reports as a known bug.

        `known_bugs` names those that the scenario's faults may show by chance. The judge gives a breach such
        a name only where the bug's cause was there: see journal/checker.md.
        """
        promises = self.report["promises"]
        breaches = {name: each["breaches"] for name, each in promises.items() if each["breaches"]}
        assert breaches == (but_for or {}) and self.report["failures"] == [], self.output
        assert set(self.report["known_bugs"]) <= set(known_bugs), self.output
        assert self.code == (1 if but_for or self.report["known_bugs"] else 0), self.output

    def assert_held(self, but_for=None, known_bugs=()):
        """Likewise, and every fault landed."""
        self.assert_nothing_failed(but_for, known_bugs)
        for promise in ("synced_within_1us", "synced_until_kept"):
            assert self.report["promises"][promise]["checked"] > 0, self.output
        assert all(fault["landed"] > 0 for fault in self.report["faults"]), self.output


class Lab:
    def __init__(self, folder, cores_for_a_run=4, runs_on_a_bench=1):
        self.folder = folder
        cores = sorted(os.sched_getaffinity(0))
        benches = max(1, len(cores) // cores_for_a_run)
        self.free = queue.SimpleQueue()
        for bench in [*range(benches)] * runs_on_a_bench:
            self.free.put(cores[bench * len(cores) // benches:(bench + 1) * len(cores) // benches])
        self.pool = ThreadPoolExecutor(benches * runs_on_a_bench)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.pool.shutdown(cancel_futures=True)

    def start(self, name, scenario, prefix=PREFIX, environment=None):
        """Returns a future Run."""
        return self.pool.submit(self._run, self.folder / name, scenario, prefix, environment or {})

    def _run(self, out, scenario, prefix, environment):
        cores = self.free.get()
        try:
            pinned = ["taskset", "-c", ",".join(map(str, cores))]
            with StolenTime(cores) as stolen:
                result = subprocess.run(
                    [*pinned, prefix / "bin/cotime", "sim", scenario, "--out", out],
                    env=os.environ | environment,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                    check=False,
                )
        finally:
            self.free.put(cores)
        assert result.returncode in (0, 1), result.stdout
        report = json.loads((out / "report.json").read_text())
        return Run(result.returncode, result.stdout, report, out / "report.html", stolen)


def names_in(*folders):
    """The scenarios in these folders of SCENARIOS, such as "cases/power-loss"."""
    files = [file for folder in folders for file in sorted((SCENARIOS / folder).glob("*.toml"))]
    return [f"{file.parent.name}/{file.stem}" for file in files]


def chosen(request, parameter):
    """The values of a parameter among the tests that were selected, so that only those are run."""
    calls = (item.callspec.params for item in request.session.items if hasattr(item, "callspec"))
    return list(dict.fromkeys(call[parameter] for call in calls if parameter in call))
