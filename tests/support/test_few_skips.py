"""A run of the tests cannot pass by skipping its checks, or by trying a failed one again."""

import subprocess
import sys
from pathlib import Path

import pytest
from lab import Run
from stolen_time import StolenTime

FEW_SKIPS = Path(__file__).with_name("few-skips")
CHECKS = """
import pytest
from pathlib import Path
from stolen_time import require_quiet_machine

with open(Path(__file__).with_suffix(".turns"), "a") as turns:
    TURN = turns.tell()
    turns.write(".")

@pytest.mark.parametrize("stolen_s", {}[TURN])
def test_a_claim_about_time(stolen_s):
    require_quiet_machine(stolen_s)
    assert stolen_s == 0
"""
PASS, FAIL, SKIP = 0, 0.1, 1  # The stolen time that gives a check this outcome.


def run(folder, tests, misnamed=None):
    """A test is a list of turns, and a turn a list of outcomes. Gives the verdict and the turns taken."""
    with (folder / "CTestTestfile.cmake").open("w") as listing:
        for name, turns in tests.items():
            (folder / f"test_{name}.py").write_text(CHECKS.format(turns))
            print(f"add_test({name} {sys.executable} -B -m pytest test_{name}.py)", file=listing)
            print(f"set_tests_properties({name} PROPERTIES ENVIRONMENT",
                  f"COTIME_TEST={'unknown' if name == misnamed else name})", file=listing)
    result = subprocess.run([FEW_SKIPS, "ctest", "--test-dir", folder, "--parallel", "2", "-R", "."])
    return result.returncode == 0, [(folder / f"test_{name}.turns").stat().st_size for name in tests]


@pytest.mark.parametrize("a, b, passes, turns", [
    ([[SKIP] * 2], [[PASS, SKIP]], True, [1, 1]),
    ([[SKIP] * 4, [PASS] * 4], [[PASS]], True, [2, 1]),
    ([[SKIP] * 2] * 2, [[SKIP] * 2] * 2, False, [2, 2]),
    ([[SKIP] * 2, [FAIL]], [[SKIP] * 2, [PASS]], False, [2, 2]),
    ([[FAIL], [PASS]], [[PASS]], False, [1, 1]),
    ([[FAIL] + [SKIP] * 4, [PASS]], [[PASS]], False, [1, 1]),
], ids=["three_skips", "judged_alone", "skipped_again", "fails_alone", "fails", "fails_and_skips"])
def test_only_unjudged_tests_get_another_turn(tmp_path, a, b, passes, turns):
    assert run(tmp_path, {"a": a, "b": b}) == (passes, turns)


def test_skips_are_not_forgotten_if_their_test_cannot_be_found_again(tmp_path):
    tests = {"a": [[SKIP], [PASS]], "b": [[SKIP] * 4, [PASS]]}
    assert run(tmp_path, tests, misnamed="b") == (False, [2, 1])


def test_stolen_time_counts_only_in_the_span_that_failed():
    stolen = StolenTime([])
    stolen.samples = [(second, 0 if second < 10 else 5) for second in range(32)]
    stolen.began = 100
    assert [stolen.during(at, at + 2, start_ns=101e9) for at in (2, 6, 7, 8, 9, 20)] == [0, 0, 5, 5, 0, 0]


@pytest.mark.parametrize("stolen_at, stolen_s, frozen_ns", [
    (5.2, 0.5, 0.5e9), (5.2, 0.1, 0), (4.8, 5, 0), (6.2, 5, 0),
])
def test_a_wrong_stretch_may_be_longer_only_by_what_was_stolen_within_it(stolen_at, stolen_s, frozen_ns):
    stolen = StolenTime([])
    stolen.began = 100
    stolen.samples = [(step / 20, stolen_s * (step / 20 >= stolen_at)) for step in range(200)]
    run = Run(1, "", {"host": {"start_ns": 100e9}}, None, stolen)
    assert run.frozen_ns({"at": 5, "wrong_for_ns": 1e9}) == frozen_ns
