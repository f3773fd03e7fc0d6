"""What only real processes can show, with a fresh seed: no promise breaks, and each fault lands."""

import pytest
from lab import DISORDER_AFTER_LOSS

WITHOUT_DROPOUTS = ["isolation/scribble", "isolation/flood", "dropouts/saturated-ring",
                    "dropouts/second-daemon", "cases/stalled-writer", "cases/best-setup"]
OTHERS = ["cases/counter-jumps", "cases/recreated-regions", "cases/paused-actuator", "cases/power-loss",
          "cases/two-threads", "cases/lost-files", "cases/slow-legs"]
# It loses files while the agent is dead, and cuts a region while the daemon is.
KNOWN_BUGS = {"cases/lost-files": [DISORDER_AFTER_LOSS]}


@pytest.mark.parametrize("name", WITHOUT_DROPOUTS + OTHERS)
def test_every_promise_holds(run, name):
    run.assert_held(known_bugs=KNOWN_BUGS.get(name, []))


@pytest.mark.parametrize("name", WITHOUT_DROPOUTS)
def test_no_guest_drops_out(run):
    run.assert_none("dropouts")


@pytest.mark.parametrize("name", ["dropouts/saturated-ring"])
def test_the_neighbours_really_cost_about_4_us(run):
    assert 3500 <= run.faults("neighbours")[-1]["ring_residence_ns"]["p50"] <= 5000, run.output


@pytest.mark.parametrize("name", ["cases/slow-legs"])
def test_no_refreshed_stamp_escapes_a_hidden_delay(run):
    assert min(guest["bound_ns"]["p50"] for guest in run.report["guests"]) >= 300, run.output


@pytest.mark.parametrize("name", ["cases/paused-actuator"])
def test_a_wait_across_a_pause_is_not_on_time(run):
    frozen, running = (guest["firings"] for guest in run.report["guests"])
    assert frozen["untrusted"] >= 1
    assert running["late"] + running["untrusted"] >= 1
    assert frozen["on_time"] > 0
    assert running["on_time"] > 0


@pytest.mark.parametrize("name", ["cases/two-threads"])
def test_racing_threads_were_judged_through_stalls_of_both(run):
    pairs = run.report["firings_apart"]["two_threads"]
    assert pairs["ticks"] > 1500 and pairs["apart"] > 0, run.output
    assert run.report["promises"]["firing_honest"]["checked"] > pairs["ticks"], run.output


@pytest.mark.parametrize("name", ["cases/power-loss"])
def test_acknowledged_calibrations_were_looked_for_again(run):
    assert run.report["promises"]["calibration_durable"]["checked"] >= len(run.report["guests"]), run.output


@pytest.mark.parametrize("name", ["assumptions/unmarked-freeze"])
def test_an_unmarked_freeze_in_an_outage_fails_the_run_for_the_guest_that_was_vouched_for(run):
    assert run.code == 1, run.output
    assert {"synced_within_1us", "firing_honest"} <= run.broken(), run.output
    assert {breach["guest"] for breach in run.report["breaches"]} == {0}, run.output
    assert "after a broken assumption: disruption with no marker" in run.output
    wrong, = run.report["broken_assumptions"]
    pause, = run.faults("pause")
    assert wrong["worst_excess_ns"] == pytest.approx(pause["lasted_ns"]["longest"], abs=50e6)
    assert wrong["wrong_for_ns"] < 0.7e9 + run.frozen_ns(wrong), run.output  # Until the daemon is back.
    # The pause may have ended late.
    with run.unless_time_was_stolen(pause["at"], wrong["at"], 0.4 - wrong["wrong_for_ns"] / 1e9):
        assert wrong["wrong_for_ns"] > 0.4e9, run.output
