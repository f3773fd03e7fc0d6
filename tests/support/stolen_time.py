"""How long this machine's own hypervisor has kept its cores from running."""

import contextlib
import os
from pathlib import Path

import pytest

MOST_STOLEN_S = 0.2  # Half of the outage that a guest must ride out.


def stolen_seconds(cores):
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][8]) for core in cores) / os.sysconf("SC_CLK_TCK")


def require_quiet_machine(stolen_s):
    """For a claim about time. A frozen core is an outage that the test does not know of."""
    if stolen_s > MOST_STOLEN_S:
        if tally := os.environ.get("COTIME_SKIPPED_CHECKS"):  # scripts/test fails a run with too many.
            with open(tally, "a") as lines:
                print(os.environ["COTIME_TEST"], os.environ["PYTEST_CURRENT_TEST"], sep="\t", file=lines)
        pytest.skip(f"could not judge: the hypervisor took {stolen_s:.2f} s from these cores")


@contextlib.contextmanager
def unless_time_was_stolen(stolen_s):
    """A claim that held has been judged, however much was stolen."""
    try:
        yield
    except AssertionError:
        require_quiet_machine(stolen_s)
        raise
