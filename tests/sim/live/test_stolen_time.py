"""A run of the tests cannot pass by skipping its checks."""

import subprocess
import sys
from pathlib import Path

import pytest

FEW_SKIPS = Path(__file__).parents[2] / "support/few-skips"
CHECKS = """
import pytest
from stolen_time import require_quiet_machine

@pytest.mark.parametrize("stolen_s", {})
def test_a_claim_about_time(stolen_s):
    require_quiet_machine(stolen_s)
    assert stolen_s == 0
"""


@pytest.mark.parametrize(("stolen_s", "code"), [([0, 0, 1, 1, 1], 0), ([0, 1, 1, 1, 1], 1), ([0.1], 1)])
def test_more_than_three_skipped_checks_fail_the_run_as_a_failed_one_does(tmp_path, stolen_s, code):
    (tmp_path / "test_checks.py").write_text(CHECKS.format(stolen_s))
    run = subprocess.run([FEW_SKIPS, sys.executable, "-B", "-m", "pytest", tmp_path], capture_output=True)
    assert run.returncode == code, run.stdout
