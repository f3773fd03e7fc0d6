"""The shipped programs under a simulated system clock, and the judge of their UTC and TAI."""

import pytest
from lab import PREFIX, SCENARIOS, Lab

# Each has the scenario that shows it.
DEFECTS = {"no_rate": "steady", "never_void": "undeclared"}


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


def test_with_nothing_declared_the_bound_covers_slews_and_steps_are_told(lab):
    run, guests = translations(lab, "undeclared")
    for guest in guests:
        assert guest["synced"] == 0
        assert 0 < guest["unbounded"] < guest["count"] / 2
    for wrong in run.report["broken_assumptions"]:
        assert wrong["at"] >= 2.999 and wrong["wrong_for_ns"] <= 20e6


@pytest.mark.parametrize("defect", DEFECTS)
def test_the_checker_catches(lab, defect):
    environment = {"COTIME_PLANTED": defect, "LD_PRELOAD": str(PREFIX / "tests/defective-translations.so")}
    run = lab.start(defect, SCENARIOS / f"utc/{DEFECTS[defect]}.toml", environment=environment).result()
    assert run.code == 1 and run.broken() == {"translation_honest"}, run.output
