"""Every shipped scenario that test_scenarios.py leaves out, with real processes and a fresh seed."""

import statistics

import pytest
from lab import names_in
from prerequisites import could_not_judge
from test_scenarios import OTHERS, WITHOUT_DROPOUTS

ONLY_HOLDOVER = "2"  # In the page's plots, one bit for each status that was read.
HEADLINE = ["ferrowind", "ferrowind-shared", "hidden-asymmetry", "demo", "actuators"]
EVERY = [name for name in HEADLINE + names_in("isolation", "dropouts", "cases", "hard")
         if name not in WITHOUT_DROPOUTS + OTHERS]
NEVER_OUT = ["ferrowind-shared", "actuators", *names_in("isolation", "dropouts")]


@pytest.mark.parametrize("name", [name for name in EVERY if name != "hard/slow-path"])
def test_every_promise_holds(run):
    run.assert_held()


# With the machine's own delay on top, this path may allow no proof at all. The checker decides that from the
# exchanges, and fails the run if a guest stays out of SYNCED where a proof was possible.
@pytest.mark.parametrize("name", ["hard/slow-path"])
def test_every_promise_holds_on_the_slowest_path(run):
    assert run.code == 0, run.output
    assert run.report["promises"]["holdover_honest"]["checked"] > 0, run.output
    assert all(fault["landed"] > 0 for fault in run.report["faults"]), run.output
    never_synced = run.report["promises"]["synced_within_1us"]["checked"] == 0
    if never_synced and run.report["worst"]["recoveries_not_judged"]["value"] > 0:
        could_not_judge("no guest's exchanges were quick enough to prove SYNCED")
    run.assert_held()


@pytest.mark.parametrize("name", [name for name in EVERY if name in NEVER_OUT and "ring-alone" not in name])
def test_no_guest_drops_out(run):
    run.assert_none("dropouts")


@pytest.mark.parametrize("name", ["ferrowind", "hidden-asymmetry", "demo",
                                  *(name for name in names_in("hard") if name != "hard/slow-path")])
def test_no_dropout_was_avoidable(run):
    run.assert_none("avoidable_dropouts")


# The machine's own delay wanders across the limit here. An entry that the promised 3 s called for may meet
# slower exchanges afterwards, whatever the agent does: see journal/bugs/lucky-guest-enters-too-soon.md. In
# virtual time, where the path is steady, this scenario is allowed no avoidable dropout at all.
@pytest.mark.parametrize("name", ["hard/slow-path"])
def test_no_dropout_was_avoidable_on_the_slowest_path(run):
    def had_to_enter(_, dropout):
        return dropout["avoidable"] == "entered_too_soon" and dropout["entry_was_due"]

    run.assert_none("avoidable_dropouts", known=had_to_enter)


@pytest.mark.parametrize("name", ["ferrowind"])
def test_the_neighbours_really_cost_about_4_us(run):
    peak = run.faults("neighbours")[-1]
    with run.unless_time_was_stolen(peak["at"], peak["until"]):
        assert 3500 <= peak["ring_residence_ns"]["p50"] <= 5000, run.output


@pytest.mark.parametrize("name", ["hidden-asymmetry"])
def test_with_no_clean_sample_the_bound_stays_under_5_us_and_the_error_under_1(run):
    for guest in range(len(run.report["guests"])):
        # Only one edge of the interval ages, and the envelope may take until 0.25 T + 0.05 T^2 = 2 us,
        # which is 4.3 s, to end an honest SYNCED.
        assert set(run.plotted(guest, "statuses", 24.3, 32)) == {ONLY_HOLDOVER}
        assert len([at for at, _ in run.report["guests"][guest]["dropout_spans"] if 20 < at < 32]) == 1
        assert max(run.plotted(guest, "bound", 20, 36)) <= 5000
        assert min(run.plotted(guest, "least", 20, 36)) > -1000
        assert max(run.plotted(guest, "most", 20, 36)) < 1000


@pytest.mark.parametrize("name", ["cases/learned-ramp"])
def test_a_one_way_ramp_is_learned_saved_and_used_after_a_reboot(run):
    def is_close(guest, at, until):
        # At 8 rounds a second, a line that is two seconds old strays past the limit now and then.
        low, high = (min, max) if guest < 2 else (statistics.median, statistics.median)
        least, most = (run.plotted(guest, series, at, until) for series in ("least", "most"))
        return low(least) > -200 and high(most) < 200

    # A guest that was close before its reboot can have been hindered only from its save on.
    ramp, later = (5, 8), (11, 18)
    failed = [later if is_close(guest, 12, 14) else ramp for guest in range(4) if not is_close(guest, 16, 18)]
    with run.unless_time_was_stolen(*min(failed, key=lambda span: run.frozen_s(*span), default=later)):
        assert not failed, run.output


@pytest.mark.parametrize("name", [name for name in EVERY if "disk" in name])
def test_acknowledged_calibrations_were_looked_for_again(run):
    assert run.report["promises"]["calibration_durable"]["checked"] >= len(run.report["guests"]), run.output


@pytest.mark.parametrize("name", ["assumptions/no-marker"])
def test_the_hosts_time_reveals_a_pause_to_the_first_reading(run):
    assert len(run.report["broken_assumptions"]) == 12
    assert "never_backwards" not in run.broken(), run.output
    run.assert_held()


@pytest.mark.parametrize("name", ["assumptions/broken-envelope"])
def test_a_broken_envelope_is_wrong_briefly_and_by_little(run):
    assumptions = run.report["broken_assumptions"]
    assert {each["guest"] for each in assumptions} == {0, 1, 2, 3}
    assert not run.broken() & {"never_backwards", "recovery_3s"}, run.output
    assert all(breach["assumption"] for breach in run.report["breaches"]), run.output
    for each in assumptions:
        most_ns = 100e6 + run.frozen_ns(each)
        assert each["wrong_for_ns"] < most_ns and each["worst_excess_ns"] < 200e-6 * most_ns, run.output
