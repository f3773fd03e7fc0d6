"""How long this machine's own hypervisor has kept its cores from running."""

import contextlib
import os
from pathlib import Path

from prerequisites import could_not_judge

MOST_STOLEN_S = 0.2  # Half of the outage that a guest must ride out.


def stolen_seconds(cores):
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][8]) for core in cores) / os.sysconf("SC_CLK_TCK")


def require_quiet_machine(stolen_s):
    """For a claim about time. A frozen core is an outage that the test does not know of."""
    if stolen_s > MOST_STOLEN_S:
        could_not_judge(f"the hypervisor took {stolen_s:.2f} s from these cores")


@contextlib.contextmanager
def unless_time_was_stolen(stolen_s):
    """A claim that held has been judged, however much was stolen."""
    try:
        yield
    except AssertionError:
        require_quiet_machine(stolen_s)
        raise
