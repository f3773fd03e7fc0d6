"""The shipped scenarios in virtual time, on fixed seeds."""

import json
import subprocess

import pytest
from lab import PREFIX, SCENARIOS, names_in

WITHOUT_DROPOUTS = ["ferrowind-shared", "actuators", "cases/lopsided-resume", "hard/few-clean-samples",
                    "hard/wide-jitter", "hard/low-rate", "standby/one-at-a-time", "standby/on-tai",
                    *(name for name in names_in("dropouts", "isolation") if name != "isolation/ring-alone")]
EVERY = sorted({"ferrowind", "hidden-asymmetry", "demo", "standby", *WITHOUT_DROPOUTS,
                *names_in("cases", "hard", "isolation", "standby")})

COSTLY = ["ferrowind", "hidden-asymmetry", "demo", "hard/slow-path", "standby", "standby/one-at-a-time",
          "standby/on-tai"]


@pytest.fixture
def report(name, tmp_path):
    hosts = "2" if name in COSTLY else "10"
    result = subprocess.run([PREFIX / "bin/cotime", "sim", SCENARIOS / f"{name}.toml", "--virtual", "--json",
                             "--hosts", hosts, "--seed", "1", "--out", tmp_path], capture_output=True)
    found = json.loads(result.stdout)
    assert result.returncode == (0 if found["held"] else 1)
    return found


def worst(report, figure):
    return report["worst"][figure]["value"]


@pytest.mark.parametrize("name", EVERY)
def test_every_promise_holds_and_no_dropout_was_avoidable(report, name):
    assert report["breaches"] == [] and report["held"]
    assert worst(report, "avoidable_dropouts") == 0
    assert report["promises"]["synced_until_kept"]["checked"] > 0
    if name in WITHOUT_DROPOUTS:
        assert worst(report, "dropouts") == 0
    if name.startswith("hard/"):
        assert worst(report, "overshoot_ns") <= 250
    if name == "hard/slow-path":
        assert worst(report, "outside_synced_ns") < 0.25 * report["seconds"] * 1e9


@pytest.mark.parametrize("name", ["cases/learned-ramp"])
def test_a_one_way_ramp_is_learned_and_used_after_a_reboot(report):
    assert worst(report, "error_worst_ns") < 200


@pytest.mark.parametrize("name", ["cases/slow-legs"])
def test_no_refreshed_stamp_escapes_a_hidden_delay(report):
    assert min(guest["bound_ns"]["p50"] for guest in report["guests"]) >= 300


@pytest.mark.parametrize("name", ["ferrowind"])
def test_the_long_outage_costs_each_running_guest_one_dropout(report):
    assert report["dropouts_by_cause"]["daemon_outage"] == sum(report["dropouts_by_cause"].values()) == 2 * 22
    assert 4e9 < worst(report, "outside_synced_ns") < 6e9


@pytest.mark.parametrize("name", ["standby"])
def test_beside_a_standby_only_the_loss_of_both_costs_a_dropout(report):
    for guest in report["guests"]:
        [dropout] = guest["dropout_list"]
        assert dropout["cause"] == "daemon_outage" and 14 < dropout["at"] < dropout["until"] < 17.5
        assert guest["translations"]["lapsed"] > 0 and guest["translations"]["last_lapse"] > 14


@pytest.mark.parametrize("name", ["standby/one-at-a-time", "standby/on-tai"])
def test_no_stamp_loses_its_tai_while_one_of_the_two_serves(report):
    assert report["promises"]["translation_honest"]["checked"] > 0
    assert worst(report, "lapsed_translations") == 0


@pytest.mark.parametrize("name", ["assumptions/no-marker"])
def test_the_hosts_time_reveals_an_unmarked_pause_to_the_first_reading(report):
    assert report["held"]
    assert len(report["broken_assumptions"]) == report["hosts"] * 12


@pytest.mark.parametrize(("name", "longest_s", "furthest_s"), [
    ("assumptions/unmarked-freeze", 0.55, 0.501),  # Until the daemon is back; the length of the freeze.
    ("assumptions/broken-envelope", 0.05, 5e-6),
    ("assumptions/not-shared", 2.25, 300e-9),  # 2 s, and two rounds for a guest whose next ones are slow.
])
def test_a_broken_assumption_fails_the_run_is_named_and_does_bounded_harm(report, longest_s, furthest_s):
    assumptions = report["broken_assumptions"]
    assert not report["held"]
    assert any(each["wrong_readings"] > 0 for each in assumptions)
    assert all(breach["assumption"] for breach in report["breaches"])
    assert report["promises"]["never_backwards"]["held"] and report["promises"]["recovery_3s"]["held"]
    assert max(each["wrong_for_ns"] for each in assumptions) <= longest_s * 1e9
    assert max(each["worst_excess_ns"] for each in assumptions) <= furthest_s * 1e9


@pytest.mark.parametrize("name", ["assumptions/not-shared"])
def test_nearly_every_guest_refutes_a_false_line_within_2_s(report):
    spans = sorted(each["wrong_for_ns"] for each in report["broken_assumptions"])
    assert spans[len(spans) * 9 // 10] <= 2e9


@pytest.mark.parametrize("name", ["gaps"])
def test_nothing_needs_an_unbroken_run_of_rounds(report):
    assert report["breaches"] == [] and report["held"]
    assert worst(report, "recoveries_not_judged") == 0
    assert report["promises"]["recovery_3s"]["checked"] == report["hosts"] * 8 * 3
