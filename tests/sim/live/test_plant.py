"""The scenarios of a plant's full host, with as many guests for each core as they have at full size."""

import os
import re
import tomllib

import pytest
from full_hosts import assert_back_within_3_s
from lab import SCENARIOS, Lab, chosen

CORES = min(4, len(os.sched_getaffinity(0)))


def scaled(text):
    share = min(1, CORES / tomllib.loads(text)["cores"])

    def selection(match):
        first = int(int(match[1]) * share)
        return f'"{first}-{max(first, int((int(match[2]) + 1) * share) - 1)}"'

    text = re.sub(r"(?m)^(guests|cores) = (\d+)$", lambda key: f"{key[1]} = {int(int(key[2]) * share)}", text)
    return re.sub(r'"(\d+)-(\d+)"', selection, text)


@pytest.fixture(scope="module")
def plant_runs(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("plant")
    for case in chosen(request, "case"):
        (folder / f"{case}.toml").write_text(scaled((SCENARIOS / f"plant/{case}.toml").read_text()))
    with Lab(folder, cores_for_a_run=CORES + 1) as lab:
        yield {case: lab.start(case, folder / f"{case}.toml") for case in chosen(request, "case")}


@pytest.mark.parametrize("case", ["boot", "churn", "crash-loop", "dense"])
def test_no_guest_leaves_synced_for_a_fault_that_is_not_its_own(plant_runs, case):
    """How long a crowd's boot takes follows the cores' speed, and is the benchmark's to say."""
    run = plant_runs[case].result()
    assert_back_within_3_s(run, 1, agents_load_slowly=True)
    run.assert_none("dropouts")


@pytest.mark.parametrize("case", ["boot"])
def test_the_report_gives_the_rates_that_were_reached_and_how_late_the_faults_were(plant_runs, case):
    run = plant_runs[case].result()
    readings, firings = (run.report["rates_per_s"][key] for key in ("readings", "firings"))
    taken = sum(guest["readings"] for guest in run.report["guests"])
    assert readings["reached"] == pytest.approx(taken / run.report["seconds"])
    assert firings["asked"] == 8000 + 1000 * (6 * CORES - 1)
    assert 0 < readings["reached"] < readings["asked"] and 0 < firings["reached"] < firings["asked"]
    for fault in run.report["faults"]:
        late, lasted = fault["late_ns"], fault["lasted_ns"]
        assert -late["begin"] < lasted["longest"] - lasted["asked"] < late["end"]
    assert "faults late to begin" in run.output and "readings a second" in run.output
