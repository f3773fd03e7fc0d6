"""Runs `cotime sim`, several at once where there are cores to give each its own."""

import json
import math
import os
import queue
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from stolen_time import Freezes

PREFIX = Path(os.environ["COTIME_PREFIX"])
SCENARIOS = Path(__file__).parents[2] / "scenarios"


@dataclass
class Run:
    code: int
    output: str
    report: dict
    page: Path
    freezes: list  # For each, the earliest and latest second of the scenario at which it can have been noted.

    def broken(self):
        return {name for name, promise in self.report["promises"].items() if not promise["held"]}

    def dropouts(self):
        """Every dropout, but for one in a guest's first second while a core was measurably frozen.

        That is an outage which the scenario does not know of, and riding one out is owed only after a
        second of exchanges.
        """
        found = {}
        for guest in self.report["guests"]:
            assert guest["dropouts"] == len(guest["dropout_spans"]), self.output
            fresh_starts = [each["at"] for each in guest["recoveries"] if each["after"] in ("boot", "pause")]
            for span in guest["dropout_spans"]:
                young = any(start <= span[0] < start + 1 for start in fresh_starts)
                frozen = any(first - 0.3 <= span[0] <= last + 0.1 for first, last in self.freezes)
                if not (young and frozen):
                    found.setdefault(guest["guest"], []).append(span)
        return found

    def faults(self, kind):
        return [fault for fault in self.report["faults"] if fault["kind"] == kind]

    def plotted(self, guest, series, start_s, end_s):
        """What the page plots for one guest, in the slices of the run that lie within the span."""
        text = self.page.read_text()
        plots = json.JSONDecoder().raw_decode(text, text.index('{"report"'))[0]["plots"]
        per_second = plots["slices"] / self.report["seconds"]
        values = plots["guests"][guest][series][math.ceil(start_s * per_second):int(end_s * per_second)]
        return [value for value in values if value not in (None, "0")]

    def assert_held(self):
        assert self.code == 0, self.output
        assert self.report["promises"]["synced_within_1us"]["checked"] > 0, self.output
        assert all(fault["landed"] > 0 for fault in self.report["faults"]), self.output


class Lab:
    def __init__(self, folder, cores_for_a_run=4):
        self.folder = folder
        cores = sorted(os.sched_getaffinity(0))
        benches = max(1, len(cores) // cores_for_a_run)
        self.free = queue.SimpleQueue()
        for bench in range(benches):
            self.free.put(cores[bench * len(cores) // benches:(bench + 1) * len(cores) // benches])
        self.pool = ThreadPoolExecutor(benches)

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
            launched = time.monotonic()
            with Freezes(cores) as freezes:
                result = subprocess.run(
                    [*pinned, prefix / "bin/cotime", "sim", scenario, "--out", out],
                    env=os.environ | environment,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                    check=False,
                )
            ended = time.monotonic()
        finally:
            self.free.put(cores)
        assert result.returncode in (0, 1), result.stdout
        report = json.loads((out / "report.json").read_text())
        latest_start = ended - report["seconds"]
        seconds = [(moment - latest_start, moment - launched) for moment in freezes.moments]
        return Run(result.returncode, result.stdout, report, out / "report.html", seconds)


def chosen(request, parameter):
    """The values of a parameter among the tests that were selected, so that only those are run."""
    calls = (item.callspec.params for item in request.session.items if hasattr(item, "callspec"))
    return list(dict.fromkeys(call[parameter] for call in calls if parameter in call))
