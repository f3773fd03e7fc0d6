"""The hard paths and the random faults, on more hosts than the quick tests have time for."""

import pytest
from lab import SCENARIOS, names_in
from test_fleet import random_faults_break_no_promise, run_virtual


@pytest.mark.parametrize("name", names_in("hard"))
def test_no_dropout_on_a_hard_path_was_avoidable(tmp_path, name):
    report = run_virtual(SCENARIOS / f"{name}.toml", tmp_path, "--hosts", 100, "--seed", 1)
    assert report["worst"]["avoidable_dropouts"]["value"] == 0
    assert report["worst"]["overshoot_ns"]["value"] <= 250


def test_a_slow_path_that_has_failed_lets_no_guest_in_on_a_lucky_second(tmp_path):
    """The daemon's gaps thin out the quick exchanges, so this path proves 1 us only now and then."""
    scenario = tmp_path / "gaps.toml"
    scenario.write_text((SCENARIOS / "hard/slow-path.toml").read_text().replace("guests = 16", "guests = 2")
                        + "[[event]]\nkind = 'gaps'\nprocess = 'host'\nms = [1, 30]\nshare = 0.3\n")
    dropouts = [dropout for seed in range(1, 101)
                for guest in run_virtual(scenario, tmp_path, "--seed", seed)["guests"]
                for dropout in guest["dropout_list"]]
    avoidable = [dropout for dropout in dropouts if dropout["avoidable"]]
    assert len(dropouts) > 100
    # Those of the first 3 s are the price of the promised recovery. They come within 2 s of the entry.
    assert len([dropout for dropout in avoidable if dropout["at"] > 3 + 2]) <= len(dropouts) / 30
    assert all(each["avoidable"] == "entered_too_soon" and each["entry_was_due"] for each in avoidable)


def test_an_agent_that_restarts_on_a_young_proof_does_not_overshoot(tmp_path):
    report = run_virtual(SCENARIOS / "cases/young-restart.toml", tmp_path, "--hosts", 1000, "--seed", 1)
    assert report["worst"]["overshoot_ns"]["value"] <= 250


@pytest.mark.parametrize("mode", ["poll", "windows"])
@pytest.mark.parametrize("transport", ["ring", "lane", "both"])
def test_random_faults_break_no_promise(tmp_path, transport, mode):
    random_faults_break_no_promise(tmp_path, transport, mode, hosts=16)
