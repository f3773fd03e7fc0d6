"""The packages of this release and of the last, between which a running plant must be able to move."""

import pytest

from rig import PACKAGES, PREFIX

RELEASES = {"old": PREFIX / "packages-0.8.0", "new": PACKAGES}

needs_old_packages = pytest.mark.skipif(not (RELEASES["old"] / "complete").exists(),
                                        reason="0.8.0's packages need a git clone with its history")


def assert_same_timescale(tally, before, step):
    assert all(tally[key] == before[key] for key in ("epoch", "disruptions")), f"{step}: {before}, {tally}"


def assert_undisturbed(tally, before, step):
    """Every reading was SYNCED, and on the timescale that it had before."""
    assert tally["synced"] == tally["readings"] > 0, f"{step}: {tally}"
    assert_same_timescale(tally, before, step)
