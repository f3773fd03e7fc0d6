"""Each kind of load, with both kinds of oscillator and without the scheduler's short slice."""

import os

import pytest
from full_hosts import LOADS, UNPRIVILEGED, assert_back_within_3_s, crowd, host, pause_and_restart
from lab import SCENARIOS, Lab, chosen

# The host's four cores, and one for the readers.
CORES_FOR_A_RUN = 5
# A smaller machine gets as many guests for each core.
CORES = min(4, len(os.sched_getaffinity(0)))
FAULTS = pause_and_restart(5, 10)

CASES = {f"{load}-{oscillator}": host(6 * CORES, CORES, 20, oscillator) + LOADS[load] + FAULTS
         for load in LOADS if load != "loop-on-each-core" for oscillator in ("own", "shared")}
CASES["no-short-slice"] = host(6 * CORES, CORES, 20, short_slice="none") + LOADS["busy-vcpus"] + FAULTS
# Only beside real-time loops does a host of this size need the priority that the packaged daemon may take.
CASES = {case: text if "real-time" in case else UNPRIVILEGED + text for case, text in CASES.items()}
CROWDS = {f"crowd-{oscillator}": crowd(CORES, oscillator) for oscillator in ("own", "shared")}


@pytest.fixture(scope="module")
def loaded_runs(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("loads")
    for case, text in (CASES | CROWDS).items():
        (folder / f"{case}.toml").write_text(text)
    with Lab(folder, cores_for_a_run=CORES_FOR_A_RUN) as lab:
        yield {case: lab.start(case, folder / f"{case}.toml") for case in chosen(request, "case")}


@pytest.mark.parametrize("case", CASES)
def test_every_guest_is_synced_within_3_s_and_stays(loaded_runs, case):
    run = loaded_runs[case].result()
    assert_back_within_3_s(run, 3)
    run.assert_none("dropouts")


@pytest.mark.parametrize("case", CROWDS)
def test_so_is_a_crowd_whatever_runs_on_the_other_cores(loaded_runs, case):
    """How long its boot takes follows the cores' speed, and is the benchmark's to say."""
    run = loaded_runs[case].result()
    assert_back_within_3_s(run, 3, agents_load_slowly=True)
    run.assert_none("dropouts")


def test_the_plants_faults_on_a_full_host_break_no_promise(tmp_path):
    with Lab(tmp_path, cores_for_a_run=len(os.sched_getaffinity(0))) as lab:
        run = lab.start("out", SCENARIOS / "full-host.toml").result()
    assert_back_within_3_s(run, 1)
