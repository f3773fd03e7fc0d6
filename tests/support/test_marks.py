"""Neither a known bug nor a missing prerequisite can hide anything else."""

import ast
import os
import subprocess
import sys

import pytest
from rig import SOURCE

HEAD = """
import pytest
from known_bug import known_bug, the_bug
from prerequisites import could_not_judge, go_without, require
"""


@pytest.mark.parametrize("mark, body, by_hand, in_ci", [
    ("", "require(False, 'root')", "skipped", "failed"),
    ("@pytest.mark.skipif(True, reason='root')", "pass", "skipped", "error"),
    ("", "go_without('four cores')", "skipped", "failed"),
    ("", "go_without('four cores'); assert False", "failed", "failed"),
    ("", "could_not_judge('time was stolen')", "skipped", "skipped"),
    ("@known_bug('some')", "with the_bug(): assert False", "xfailed", "xfailed"),
    ("@known_bug('some')", "assert False", "failed", "failed"),
    ("@known_bug('some')", "pass", "failed", "failed"),
])
def test_the_outcome(tmp_path, mark, body, by_hand, in_ci):
    (tmp_path / "test_it.py").write_text(f"{HEAD}{mark}\ndef test_it():\n    {body}\n")
    for ci, outcome in ("", by_hand), ("true", in_ci):
        result = subprocess.run([sys.executable, "-B", "-m", "pytest", "-q", "-p", "prerequisites", tmp_path],
                                env=os.environ | {"CI": ci, "COTIME_SKIPPED_CHECKS": ""}, cwd=tmp_path,
                                capture_output=True, text=True)
        assert result.stdout.splitlines()[-1].startswith(f"1 {outcome} in"), result.stdout


def expects_failure(text):
    """Whether the code names pytest's call or its mark, in any way."""
    names = (getattr(node, field, None) for node in ast.walk(ast.parse(text))
             for field in ("id", "attr", "name", "value"))
    return "xfail" in names


@pytest.mark.parametrize("text", [
    "pytest.xfail('now and then')",
    "@pytest.mark.xfail\ndef test_it(): pass",
    "pytest.param(1, marks=pytest.mark.xfail(strict=False))",
    "from pytest import xfail as excuse",
    "request.node.add_marker('xfail')",
])
def test_a_failure_that_may_also_pass_is_found(text):
    assert expects_failure(text)


def test_only_known_bug_expects_a_failure():
    files = [file for file in (SOURCE / "tests").rglob("*.py") if expects_failure(file.read_text())]
    assert sorted(file.name for file in files) == ["known_bug.py", "test_marks.py"]
