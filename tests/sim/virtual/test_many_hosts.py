"""The hard paths and the random faults, on more hosts than the quick tests have time for."""

import pytest
from lab import SCENARIOS, names_in
from test_fleet import random_faults_break_no_promise, run_virtual


@pytest.mark.parametrize("name", names_in("hard"))
def test_no_dropout_on_a_hard_path_was_avoidable(tmp_path, name):
    report = run_virtual(SCENARIOS / f"{name}.toml", tmp_path, "--hosts", 100, "--seed", 1)
    assert report["worst"]["avoidable_dropouts"]["value"] == 0
    assert report["worst"]["overshoot_ns"]["value"] <= 250


def test_an_agent_that_restarts_on_a_young_proof_does_not_overshoot(tmp_path):
    report = run_virtual(SCENARIOS / "cases/young-restart.toml", tmp_path, "--hosts", 1000, "--seed", 1)
    assert report["worst"]["overshoot_ns"]["value"] <= 250


@pytest.mark.parametrize("mode", ["poll", "windows"])
@pytest.mark.parametrize("transport", ["ring", "lane", "both"])
def test_random_faults_break_no_promise(tmp_path, transport, mode):
    random_faults_break_no_promise(tmp_path, transport, mode, hosts=16)
