"""Each kind of load, with both kinds of oscillator and without the scheduler's short slice."""

import os

import pytest
from full_hosts import LOADS, assert_back_within_3_s, crowd, host, pause_and_restart
from known_bug import known_bug, the_bug
from lab import SCENARIOS, Lab, chosen

# The host's four cores, and one for the readers.
CORES_FOR_A_RUN = 5
# A smaller machine gets as many guests for each core.
CORES = min(4, len(os.sched_getaffinity(0)))
FAULTS = pause_and_restart(5, 10)

CASES = {f"{load}-{oscillator}": host(6 * CORES, CORES, 20, oscillator) + LOADS[load] + FAULTS
         for load in LOADS if load != "loop-on-each-core" for oscillator in ("own", "shared")}
CASES["no-short-slice"] = host(6 * CORES, CORES, 20, short_slice="none") + LOADS["busy-vcpus"] + FAULTS
CROWDS = {f"crowd-{oscillator}": crowd(CORES, oscillator) for oscillator in ("own", "shared")}
BESIDE_REAL_TIME_LOOPS = ["real-time-loops-own", "real-time-loops-shared"]
UNDER_QUOTAS = ["guest-quotas-own", "guest-quotas-shared"]


def outlasted_a_young_margin(guest, dropout):
    """No agent could have avoided it, and it came within 0.5 s of entering SYNCED on fresh evidence."""
    entries = [each["at"] + each["took_ns"] / 1e9 for each in guest["recoveries"]
               if each["after"] in ("boot", "pause")]
    return not dropout["avoidable"] and any(0 <= dropout["at"] - entry < 0.5 for entry in entries)


@pytest.fixture(scope="module")
def loaded_runs(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("loads")
    for case, text in (CASES | CROWDS).items():
        (folder / f"{case}.toml").write_text(text)
    with Lab(folder, cores_for_a_run=CORES_FOR_A_RUN) as lab:
        yield {case: lab.start(case, folder / f"{case}.toml") for case in chosen(request, "case")}


@pytest.mark.parametrize("case", [case for case in CASES if case not in BESIDE_REAL_TIME_LOOPS])
def test_every_guest_is_synced_within_3_s_and_stays(loaded_runs, case):
    run = loaded_runs[case].result()
    assert_back_within_3_s(run, 3)
    run.assert_none("dropouts", lambda *which: case in UNDER_QUOTAS and outlasted_a_young_margin(*which))
    assert case not in UNDER_QUOTAS or sum(outlasted_a_young_margin(guest, dropout)
                                           for guest in run.report["guests"]
                                           for dropout in guest["dropout_list"]) <= 1, run.output


@known_bug("crowd-boots-late", race=True)
@pytest.mark.parametrize("case", CROWDS)
def test_so_is_a_crowd_whatever_runs_on_the_other_cores(loaded_runs, case):
    """Only its boot may be late. test_crowds.py has the machine to itself, and allows not even that."""
    run = loaded_runs[case].result()
    assert_back_within_3_s(run, 3, boots_may_be_late=True)
    run.assert_none("dropouts")
    with the_bug():
        assert_back_within_3_s(run, 3)


@known_bug("quota-outlasts-a-young-margin", race=True)
@pytest.mark.parametrize("case", UNDER_QUOTAS)
def test_no_guest_under_a_quota_drops_out_just_after_it_entered(loaded_runs, case):
    guests = loaded_runs[case].result().report["guests"]
    with the_bug():
        assert [dropout for guest in guests for dropout in guest["dropout_list"]
                if outlasted_a_young_margin(guest, dropout)] == []


@known_bug("late-beside-real-time-loops", race=True)
@pytest.mark.parametrize("case", BESIDE_REAL_TIME_LOOPS)
def test_beside_real_time_loops_every_guest_is_back_in_time(loaded_runs, case):
    """The bug is that one core's guests are late. All else must hold."""
    run = loaded_runs[case].result()
    guests = run.report["guests"]
    late = [sum(each["took_ns"] > 3e9 for each in guest["recoveries"]) for guest in guests]
    run.assert_held(but_for={"recovery_3s": sum(late)} if any(late) else {})
    run.assert_none("avoidable_dropouts")
    assert all(len(guest["recoveries"]) >= 3 and guest["recoveries_not_judged"] == 0 for guest in guests)
    assert CORES * (len(guests) - late.count(0)) <= len(guests), run.output
    with the_bug():
        assert_back_within_3_s(run, 3)


@known_bug("dropouts-beside-real-time-loops", race=True)
@pytest.mark.parametrize("case", BESIDE_REAL_TIME_LOOPS)
def test_no_guest_drops_out_beside_real_time_loops(loaded_runs, case):
    run = loaded_runs[case].result()
    for number, guest in enumerate(run.report["guests"]):
        for dropout in guest["dropout_list"]:
            print(f"guest {number} at {dropout['at']:.3f} s: a gap of {dropout['gap_ns'] / 1e6:.1f} ms,",
                  f"a margin of {dropout['margin_ns'] / 1e6:.1f} ms")
    with the_bug():
        assert run.report["worst"]["dropouts"]["value"] == 0, run.output


def test_the_plants_faults_on_a_full_host_break_no_promise(tmp_path):
    with Lab(tmp_path, cores_for_a_run=len(os.sched_getaffinity(0))) as lab:
        run = lab.start("out", SCENARIOS / "full-host.toml").result()
    assert_back_within_3_s(run, 1)
