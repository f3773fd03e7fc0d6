"""The scenarios, with real processes and a fresh seed: no promise breaks, and each fault lands."""

import tomllib

import pytest
from lab import SCENARIOS, Lab, chosen


def settings_of(name):
    return tomllib.loads((SCENARIOS / f"{name}.toml").read_text())


def names_in(pattern):
    return sorted(str(file.relative_to(SCENARIOS).with_suffix("")) for file in SCENARIOS.glob(pattern))


ONLY_HOLDOVER = "2"  # In the page's plots, one bit for each status that was read.
HEADLINE = ["ferrowind", "hidden-asymmetry", "demo", "actuators"]
EVERY = HEADLINE + names_in("isolation/*.toml") + names_in("dropouts/*.toml") + names_in("cases/*.toml")
WITHOUT_DROPOUTS = [name for name in EVERY if not name.startswith(("cases/", "isolation/ring-alone"))]


@pytest.fixture(scope="module")
def runs(request, tmp_path_factory):
    longest_first = sorted(chosen(request, "name"), key=lambda name: -settings_of(name)["seconds"])
    with Lab(tmp_path_factory.mktemp("scenarios")) as lab:
        yield {name: lab.start(name, SCENARIOS / f"{name}.toml") for name in longest_first}


@pytest.fixture
def run(runs, name):
    return runs[name].result()


@pytest.mark.parametrize("name", EVERY)
def test_every_promise_holds(run):
    run.assert_held()


@pytest.mark.parametrize("name", WITHOUT_DROPOUTS)
def test_no_guest_drops_out(run):
    assert run.dropouts() == {}, run.output


@pytest.mark.parametrize("name", ["ferrowind", "dropouts/saturated-ring"])
def test_the_neighbours_really_cost_about_4_us(run):
    assert 3500 <= run.faults("neighbours")[-1]["ring_residence_ns"]["p50"] <= 5000, run.output


@pytest.mark.parametrize("name", ["hidden-asymmetry"])
def test_with_no_clean_sample_the_bound_stays_under_5_us_and_the_error_under_1(run):
    for guest in range(len(run.report["guests"])):
        assert set(run.plotted(guest, "statuses", 23, 32)) == {ONLY_HOLDOVER}
        assert max(run.plotted(guest, "bound", 20, 36)) <= 5000
        assert min(run.plotted(guest, "least", 20, 36)) > -1000
        assert max(run.plotted(guest, "most", 20, 36)) < 1000


@pytest.mark.parametrize("name", ["cases/no-marker"])
def test_the_hosts_time_reveals_a_pause_to_the_first_reading(run):
    assert len(run.report["broken_assumptions"]) == 12
    assert [each for each in run.report["broken_assumptions"] if each["wrong_readings"]] == []


@pytest.mark.parametrize("name", ["cases/broken-envelope"])
def test_a_broken_envelope_is_detected_and_reported(run):
    assumptions = run.report["broken_assumptions"]
    assert {each["guest"] for each in assumptions} == {0, 1, 2, 3}
    assert all(each["detected_after_ns"] is not None for each in assumptions), run.output


@pytest.mark.parametrize("name", ["cases/paused-actuator"])
def test_a_wait_across_a_pause_is_not_on_time(run):
    frozen, running = (guest["firings"] for guest in run.report["guests"])
    assert frozen["untrusted"] >= 1
    assert running["late"] + running["untrusted"] >= 1
    assert frozen["on_time"] > 0
    assert running["on_time"] > 0


@pytest.mark.parametrize("name", [name for name in EVERY if "disk" in name or "power" in name])
def test_acknowledged_calibrations_were_looked_for_again(run):
    assert run.report["promises"]["calibration_durable"]["checked"] >= len(run.report["guests"]), run.output
