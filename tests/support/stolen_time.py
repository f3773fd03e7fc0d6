"""How long this machine's own hypervisor has kept its cores from running."""

import os
from pathlib import Path


def stolen_seconds(cores):
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][8]) for core in cores) / os.sysconf("SC_CLK_TCK")
