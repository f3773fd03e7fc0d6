"""The checker names the right promise for each planted defect, and passes the honest build."""

import shutil
from pathlib import Path

import pytest
from lab import PREFIX, Lab, chosen

SCENARIOS = Path(__file__).parent / "scenarios"
PLANTED = PREFIX / "tests/planted"

# Each has a scenario, and the promise that it breaks.
DEFECTS = {
    "naive_servo": ("stalls", "synced_within_1us"),
    "no_correction_field": ("crowded", "recovery_3s"),
    "bias": ("quiet", "synced_within_1us"),
    "backward_step": ("quiet", "never_backwards"),
    "ignored_marker": ("frozen", "synced_within_1us"),
    "frozen_bound": ("drifting", "synced_within_1us"),
    "frozen_holdover_bound": ("frozen", "holdover_honest"),
    "fast_slew": ("quiet", "slews_only"),
    "aims_past_zero": ("ahead", "no_overshoot"),
    "restless": ("firing", "no_herd"),
    "falls_into_step": ("outage", "no_herd"),
    "early_wake": ("firing", "firing_honest"),
    "tick_twice": ("firing", "firing_honest"),
    "tick_out_of_order": ("firing", "firing_honest"),
    "long_promise": ("silent", "synced_until_kept"),
    "skipped_flush": ("power", "calibration_durable"),
}
# What the checker must say, where several defects break one promise.
WORDS = {"early_wake": "fired before the deadline had truly come", "falls_into_step": "fell into step",
         "tick_twice": "fired twice for one deadline", "tick_out_of_order": "fired out of order"}


def installation(folder, daemon, agent):
    """The simulator runs the programs that lie beside it, so this makes it a new home."""
    shutil.copytree(PREFIX / "libexec", folder / "libexec")
    (folder / "bin").mkdir()
    shutil.copy(PREFIX / "bin/cotime", folder / "bin")
    (folder / "bin/cotime-host").symlink_to(daemon)
    (folder / "bin/cotime-guest").symlink_to(agent)
    return folder


@pytest.fixture(scope="module")
def runs(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("planted")
    defective = installation(folder / "defective", PREFIX / "bin/cotime-host", PLANTED / "defective-guest")
    unflushed = installation(folder / "unflushed", PLANTED / "unflushed-host", PLANTED / "unflushed-guest")
    with Lab(folder, runs_on_a_bench=2) as lab:  # They are small, and sleep most of the time.
        started = {}
        for defect in chosen(request, "defect"):
            name = DEFECTS[defect][0]
            scenario = SCENARIOS / f"{name}.toml"
            environment = {"COTIME_PLANTED": defect, "LD_PRELOAD": str(PLANTED / "defective-reads.so")}
            prefix = unflushed if defect == "skipped_flush" else defective
            started[defect] = lab.start(defect, scenario, prefix, environment)
            if name not in started:
                started[name] = lab.start(name, scenario)
        yield started


@pytest.mark.parametrize("defect", DEFECTS)
def test_the_checker_catches(runs, defect):
    scenario, promise = DEFECTS[defect]
    runs[scenario].result().assert_held()
    run = runs[defect].result()
    assert run.code == 1, run.output
    assert promise in run.broken(), run.output
    assert any(WORDS.get(defect, "") in breach["what"] for breach in run.report["breaches"]), run.output
    assert run.report["failures"] == [], run.output
