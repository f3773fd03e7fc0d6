"""The stepped histories catch each planted defect."""

import os
import subprocess
from pathlib import Path

import pytest

from defects import DEFECTS


@pytest.mark.parametrize("name", DEFECTS)
def test_a_planted_defect_breaks_its_promise(name):
    program = Path(os.environ["COTIME_PREFIX"]) / "tests/planted/defective-stops"
    defect = DEFECTS[name]
    run = subprocess.run([program, "--gtest_fail_fast", "--gtest_filter=Stops." + defect.caught_by],
                         env=os.environ | {"COTIME_PLANTED": name}, capture_output=True, text=True)
    assert f"broken: {defect.promise}," in run.stdout, f"does {defect.path} still say {defect.words!r}?"
