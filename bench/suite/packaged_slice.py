"""What the packaged daemon's slice gains beside busy VMs. It is measured in a test's emulated host."""

import os
import re
import subprocess

from figures import Figure, Outcome
from harness import Rig


def packaged_slice(rig: Rig) -> Outcome:
    printed = subprocess.run(["ctest", "--test-dir", rig.prefix, "--verbose", "-R", "packaging_priorities"],
                             env=os.environ | {"PYTEST_ADDOPTS": "-s -k outweighs"}, stdout=subprocess.PIPE,
                             text=True, check=True).stdout
    [shares] = re.findall(r"denied: ([\d.]+)% in cotime.slice, ([\d.]+)% at nice", printed)
    packaged, niced = map(float, shares)
    return Outcome([Figure("time for which the daemon is denied its CPU", packaged, "%", min(5, niced / 4),
                           f"{niced}% at nice -15 in system.slice")])
