"""A run of the tests cannot pass by skipping its checks, or by trying a failed one again."""

import subprocess
import sys
from pathlib import Path

import pytest
from lab import Run
from stolen_time import StolenTime, unless_time_was_stolen

FEW_SKIPS = Path(__file__).with_name("few-skips")
CHECKS = """
import pytest
from pathlib import Path
from stolen_time import require_quiet_machine

with open(Path(__file__).with_suffix(".turns"), "a") as turns:
    turns.write(".")

@pytest.mark.parametrize("stolen_s", {})
def test_a_claim_about_time(stolen_s):
    require_quiet_machine(stolen_s)
    assert stolen_s == 0
"""
PASS, FAIL, SKIP = 0, 0.1, 1  # The stolen time that gives a check this outcome.


@pytest.mark.parametrize("a, b, passes", [
    ([SKIP] * 2, [PASS, SKIP], True),
    ([SKIP] * 2, [SKIP] * 2, False),
    ([FAIL], [PASS], False),
], ids=["three_skips", "four_skips", "fails"])
def test_each_test_has_one_turn_and_few_may_skip(tmp_path, a, b, passes):
    with (tmp_path / "CTestTestfile.cmake").open("w") as listing:
        for name, outcomes in ("a", a), ("b", b):
            (tmp_path / f"test_{name}.py").write_text(CHECKS.format(outcomes))
            print(f"add_test({name} {sys.executable} -B -m pytest test_{name}.py)", file=listing)
    result = subprocess.run([FEW_SKIPS, "ctest", "--test-dir", tmp_path, "--parallel", "2"])
    assert (result.returncode == 0) == passes
    assert [turns.read_text() for turns in tmp_path.glob("*.turns")] == [".", "."]


def test_stolen_time_counts_only_in_the_span_that_failed():
    stolen = StolenTime([])
    stolen.samples = [(second, [0 if second < 10 else 5]) for second in range(32)]
    stolen.began = 100
    assert [stolen.during(at, at + 2, 101e9) for at in (2, 6, 7, 8, 9, 20)] == [0, 0, 5, 5, 0, 0]


@pytest.mark.parametrize("stolen_at, stolen_s, frozen_ns", [
    (5.2, 0.5, 0.5e9), (5.2, 0.1, 0), (4.8, 5, 0), (6.2, 5, 0),
])
def test_a_wrong_stretch_may_be_longer_only_by_what_was_stolen_within_it(stolen_at, stolen_s, frozen_ns):
    stolen = StolenTime([])
    stolen.began = 100
    stolen.samples = [(step / 20, [stolen_s * (step / 20 >= stolen_at)]) for step in range(200)]
    run = Run(1, "", {"host": {"start_ns": 100e9}}, None, stolen)
    assert run.frozen_ns({"at": 5, "wrong_for_ns": 1e9}) == frozen_ns


@pytest.fixture
def no_excuse(monkeypatch):
    monkeypatch.setattr("stolen_time.could_not_judge", pytest.fail)


def test_the_usual_few_percent_excuse_no_dropout(no_excuse):
    stolen = StolenTime([])
    stolen.began = 100
    stolen.samples = [(step / 20, [0.03 * step / 20] * 8) for step in range(200)]
    guest = {"dropouts": 1, "dropout_list": [{"at": 5}]}
    with pytest.raises(AssertionError):
        Run(0, "", {"host": {"start_ns": 100e9}, "guests": [guest]}, None, stolen).assert_none("dropouts")


def test_a_freeze_excuses_no_miss_that_is_longer(no_excuse):
    with pytest.raises(AssertionError), unless_time_was_stolen(0.5, missed_by_s=0.6):
        raise AssertionError
