"""Hundreds of guests that boot, resume and lose their daemon at once, beside a loop on each core.

Their boot keeps the cores busy for seconds, so its length follows the cores' speed, and is the benchmark's to
say. In a virtual machine, work on other cores can halve that speed. So no other test runs beside this one.
"""

import os

import pytest
from full_hosts import LOADS, UNPRIVILEGED, assert_back_within_3_s, crowd, host
from lab import Lab, chosen

# The host's four cores, and one for the readers.
CORES_FOR_A_RUN = 5
# A smaller machine gets as many guests for each core.
CORES = min(4, len(os.sched_getaffinity(0)))


@pytest.fixture(scope="module")
def crowds(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("crowds")
    with Lab(folder, cores_for_a_run=CORES_FOR_A_RUN) as lab:
        runs = {}
        for oscillator in chosen(request, "oscillator"):
            scenario = folder / f"{oscillator}.toml"
            scenario.write_text(UNPRIVILEGED + crowd(CORES, oscillator))
            runs[oscillator] = lab.start(oscillator, scenario)
        yield runs


@pytest.mark.parametrize("oscillator", ["own", "shared"])
def test_with_no_privilege_every_guest_is_synced_within_3_s_and_stays(crowds, oscillator):
    run = crowds[oscillator].result()
    assert_back_within_3_s(run, 3, agents_load_slowly=True)
    run.assert_none("dropouts")


def test_a_crowd_of_twice_that_size_boots_with_every_reading_right(tmp_path):
    """Its boot takes 4 to 8 s, so the run lasts long enough for every guest to be SYNCED."""
    (tmp_path / "crowd.toml").write_text(host(128 * CORES, CORES, 20, "shared") + LOADS["loop-on-each-core"])
    with Lab(tmp_path, cores_for_a_run=CORES_FOR_A_RUN) as lab:
        run = lab.start("out", tmp_path / "crowd.toml").result()
    assert run.broken() <= {"recovery_3s"}, run.output
    assert [each for each in run.report["failures"] if "machine is too small" not in each] == [], run.output
    assert all(guest["bound_ns"] and guest["bound_ns"]["count"] for guest in run.report["guests"]), run.output
