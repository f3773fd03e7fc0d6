"""The shipped programs under a simulated system clock, and the judge of their UTC and TAI."""

import pytest
from lab import PREFIX, SCENARIOS, Lab

# Each has the scenario that shows it.
DEFECTS = {"no_rate": "steady", "never_void": "steps"}


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("utc")) as opened:
        yield opened


def translations(lab, name):
    run = lab.start(name, SCENARIOS / f"utc/{name}.toml").result()
    run.assert_held()
    return run, [guest["translations"] for guest in run.report["guests"]]


def test_a_declared_limit_gives_synced_utc_through_a_leap_and_a_crash(lab):
    run, guests = translations(lab, "steady")
    assert run.report["broken_assumptions"] == []
    for guest in guests:
        assert guest["synced"] > guest["count"] / 2
        assert guest["added_error_ns"] <= 100


def test_with_nothing_declared_the_bound_covers_any_slew(lab):
    _, guests = translations(lab, "slews")
    for guest in guests:
        assert guest["synced"] == 0 and guest["unbounded"] < guest["count"] / 2


def unexplained(run):
    return [breach for breach in run.report["breaches"] if breach["assumption"] is None]


def test_a_step_misleads_for_20_ms_at_most_and_voids_its_stamps(lab):
    run = lab.start("steps", SCENARIOS / "utc/steps.toml").result()
    assert run.code == 1 and run.broken() == {"translation_honest"} and not unexplained(run), run.output
    for wrong in run.report["broken_assumptions"]:
        assert wrong["wrong_for_ns"] <= 20e6 and wrong["worst_excess_ns"] <= 1e9, run.output


@pytest.mark.parametrize("defect", DEFECTS)
def test_the_checker_catches(lab, defect):
    environment = {"COTIME_PLANTED": defect, "LD_PRELOAD": str(PREFIX / "tests/defective-translations.so")}
    run = lab.start(defect, SCENARIOS / f"utc/{DEFECTS[defect]}.toml", environment=environment).result()
    assert run.code == 1 and run.broken() == {"translation_honest"} and unexplained(run), run.output
